package dev.ebb.planner.estimate;

import dev.ebb.planner.Tuning;

/**
 * What the producers offer.
 *
 * @param rate in records per second
 * @param admittedRate what the tasks take of it, and of what has waited
 * @param backlogRecords the ingress records that wait in producers or tasks for lack of workers
 * @param backlogGrowth the records that are added to those per second
 * @param isSaturated whether work waits for the CPU of some worker
 * @param isThrottled whether producers wait, for any reason. They may then offer more than is seen.
 */
public record Demand(
    double rate,
    double admittedRate,
    double backlogRecords,
    double backlogGrowth,
    boolean isSaturated,
    boolean isThrottled) {
  /** Returns whether the tasks admit records faster than producers create them. */
  public boolean isCatchingUp() {
    return isCatchingUp(rate, admittedRate);
  }

  static boolean isCatchingUp(double offeredRate, double admittedRate) {
    return admittedRate > (1 + 2 * Tuning.LOAD_TOLERANCE) * offeredRate;
  }
}
