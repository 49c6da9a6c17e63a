package dev.ebb.planner.forecast;

import dev.ebb.planner.Numerics;
import dev.ebb.planner.Tuning;
import dev.ebb.planner.estimate.Demand;

/**
 * Moves the records that a stall has delayed back to the seconds in which they were due. A blocked
 * producer creates them late, so even their timestamps show a dip and then a burst.
 */
final class StallFilter {
  private double missingRecords;
  private double dipSeconds;
  private double sampleSeconds;

  /**
   * Returns the rate of one second's {@code demand}, which the trend puts at {@code expectedRate}.
   *
   * @param noise the usual relative deviation from the trend
   */
  double filterRate(Demand demand, double expectedRate, double noise) {
    double tolerance =
        expectedRate * Math.max(Tuning.LOAD_TOLERANCE, Tuning.TREND_SIGNIFICANCE * noise);
    missingRecords *= Numerics.computeDecay(1, Tuning.WARM_UP_SECONDS);
    sampleSeconds++;
    double excess = demand.rate() - expectedRate;
    if (excess < -tolerance) {
      dipSeconds++;
      // Workers count as saturated or throttling only once that has lasted.
      boolean isDelayed = demand.isSaturated() || demand.isThrottled();
      // A new leader's first samples may be the burst, and the dip the true rate.
      boolean outlastsEarlierSamples = 2 * dipSeconds > sampleSeconds;
      if (outlastsEarlierSamples
          || dipSeconds > (isDelayed ? Tuning.WARM_UP_SECONDS : Tuning.TRANSIENT_SECONDS)) {
        missingRecords = 0;
        return demand.rate();
      }
      missingRecords -= excess;
      boolean mayHaveEnded = !isDelayed && Tuning.MAX_GROWTH * demand.rate() < expectedRate;
      return mayHaveEnded ? demand.rate() : expectedRate;
    }
    dipSeconds = 0;
    double lateRecords = excess > tolerance ? Math.min(missingRecords, excess) : 0;
    missingRecords -= lateRecords;
    return demand.rate() - lateRecords;
  }
}
