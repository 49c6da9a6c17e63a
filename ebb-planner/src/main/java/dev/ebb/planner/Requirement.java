package dev.ebb.planner;

import java.util.OptionalInt;
import java.util.function.DoubleFunction;

/**
 * The workers that one forecast calls for.
 *
 * @param rate the forecast ingress rate
 * @param sustainableRate {@code rate}, or less if no worker count sustains it because of messaging
 * @param count the fewest workers for {@code sustainableRate} at the target load
 * @param countWithMargin the same at {@link #SCALE_IN_MARGIN} times the target load
 */
record Requirement(double rate, double sustainableRate, int count, int countWithMargin) {
  private static final double SCALE_IN_MARGIN = 0.9;
  private static final int BISECTION_STEPS = 6;

  /** Computes the requirement for {@code rate}, given a packer for any rate. */
  static Requirement compute(double rate, double targetLoad, DoubleFunction<Packer> packers) {
    Packer packer = packers.apply(rate);
    OptionalInt count = packer.countBins(targetLoad);
    if (count.isEmpty()) {
      return computeForSustainableRate(rate, targetLoad, packers);
    }
    int countWithMargin = packer.countBins(SCALE_IN_MARGIN * targetLoad).orElse(0);
    return new Requirement(
        rate, rate, count.getAsInt(), Math.max(count.getAsInt(), countWithMargin));
  }

  private static Requirement computeForSustainableRate(
      double rate, double targetLoad, DoubleFunction<Packer> packers) {
    double lowRate = 0;
    double highRate = rate;
    int count = 1;
    for (int step = 0; step < BISECTION_STEPS; step++) {
      double middleRate = (lowRate + highRate) / 2;
      OptionalInt middleCount = packers.apply(middleRate).countBins(targetLoad);
      if (middleCount.isPresent()) {
        lowRate = middleRate;
        count = middleCount.getAsInt();
      } else {
        highRate = middleRate;
      }
    }
    // If not even a low rate fits, the fit is implausible and is no reason to release workers.
    return new Requirement(rate, lowRate, count, lowRate > 0 ? count : Integer.MAX_VALUE);
  }
}
