package dev.ebb.planner.forecast;

import dev.ebb.planner.Numerics;
import dev.ebb.planner.RateHistory;
import dev.ebb.planner.Tuning;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A period after which the {@link RateHistory} repeats, such as a day. */
final class RatePattern {
  private final RateHistory history;
  private final int periodBuckets;

  private RatePattern(RateHistory history, int periodBuckets) {
    this.history = history;
    this.periodBuckets = periodBuckets;
  }

  /** Returns the period that fits best, or null if the history does not repeat. */
  static @Nullable RatePattern findPattern(RateHistory history) {
    double[] logRates = history.rates().stream().mapToDouble(StrictMath::log1p).toArray();
    double minDeviation = Math.max(Tuning.PATTERN_MIN_DEVIATION, 2 * estimateNoise(logRates));
    removeSpikes(logRates);
    RatePattern best = null;
    double bestError = Tuning.PATTERN_MAX_ERROR;
    // The search ends before twice the period, which fits as well as the period.
    for (int lag = 2 * Tuning.PATTERN_MIN_BUCKETS;
        lag < logRates.length && (best == null || lag < 1.5 * best.periodBuckets);
        lag++) {
      // The short window recognizes the second day early, and the long one holds through a night.
      int shortWindow =
          Math.max(Tuning.PATTERN_MIN_BUCKETS, (int) (Tuning.PATTERN_MIN_FRACTION * lag));
      int longWindow = Math.min(lag, logRates.length - lag);
      if (shortWindow <= longWindow) {
        double error =
            Math.min(
                computeError(logRates, lag, shortWindow, minDeviation),
                computeError(logRates, lag, longWindow, minDeviation));
        if (error < bestError) {
          best = new RatePattern(history, lag);
          bestError = error;
        }
      }
    }
    return best;
  }

  double getPeriodSeconds() {
    return periodBuckets * history.bucketMs() / 1e3;
  }

  /**
   * Returns the factor by which the rate rose, one period ago, within {@code horizonSeconds}. A
   * factor carries over to a day that is busier or quieter throughout.
   */
  double predictGrowth(double horizonSeconds) {
    List<Double> rates = history.rates();
    int start = rates.size() - 1 - periodBuckets;
    // One more bucket, since the present lies anywhere in the last one.
    int bucketCount = 1 + (int) Math.ceil(horizonSeconds * 1e3 / history.bucketMs());
    double peakRate =
        rates.subList(start, Math.min(start + 1 + bucketCount, rates.size())).stream()
            .reduce(Double.NaN, RateHistory::selectHigher);
    // A far lower rate one period ago shows an outage at that time.
    double startRate =
        RateHistory.selectHigher(rates.get(start), rates.getLast() / Tuning.MAX_GROWTH);
    return peakRate > startRate && startRate > 0 ? peakRate / startRate : 1;
  }

  /** Returns the median difference between neighbors. Among many lags, some match any noise. */
  private static double estimateNoise(double[] logRates) {
    return Numerics.computeMedian(
        IntStream.range(1, logRates.length)
            .mapToDouble(index -> Math.abs(logRates[index] - logRates[index - 1]))
            .filter(Double::isFinite));
  }

  /** Replaces each value by the median of three, since any two stalls match at their distance. */
  private static void removeSpikes(double[] logRates) {
    double[] original = logRates.clone();
    for (int index = 0; index < original.length && original.length >= 3; index++) {
      int start = Math.clamp(index - 1, 0, original.length - 3);
      if (Double.isFinite(original[index])) {
        logRates[index] =
            Numerics.computeMedian(
                Arrays.stream(original, start, start + 3).filter(Double::isFinite));
      }
    }
  }

  /**
   * Returns the relative error of predicting the last {@code window} values from {@code lag} ago.
   */
  private static double computeError(double[] logRates, int lag, int window, double minDeviation) {
    int start = logRates.length - window;
    // An outage must not outweigh a day.
    double maxDifference = StrictMath.log(Tuning.MAX_GROWTH);
    double sum = 0;
    double error = 0;
    int pairCount = 0;
    for (int index = start; index < logRates.length; index++) {
      if (!Double.isNaN(logRates[index] - logRates[index - lag])) {
        sum += logRates[index];
        error += Math.min(Math.abs(logRates[index] - logRates[index - lag]), maxDifference);
        pairCount++;
      }
    }
    double deviation = 0;
    for (int index = start; index < logRates.length; index++) {
      if (!Double.isNaN(logRates[index] - logRates[index - lag])) {
        deviation += Math.min(Math.abs(logRates[index] - sum / pairCount), maxDifference);
      }
    }
    return 2 * pairCount > window && deviation > minDeviation * pairCount
        ? error / deviation
        : Double.POSITIVE_INFINITY;
  }
}
