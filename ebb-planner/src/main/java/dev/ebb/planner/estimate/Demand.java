package dev.ebb.planner.estimate;

/**
 * What the producers offer.
 *
 * @param rate in records per second
 * @param backlogRecords the ingress records that wait in producers or tasks for lack of workers
 * @param backlogGrowth the records that are added to those per second
 * @param isSaturated whether work waits for the CPU of some worker
 * @param isThrottled whether producers wait, for any reason. They may then offer more than is seen.
 * @param isCatchingUp whether the workers admit records faster than producers create them
 */
public record Demand(
    double rate,
    double backlogRecords,
    double backlogGrowth,
    boolean isSaturated,
    boolean isThrottled,
    boolean isCatchingUp) {}
