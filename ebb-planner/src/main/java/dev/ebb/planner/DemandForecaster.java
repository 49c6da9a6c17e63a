package dev.ebb.planner;

import java.util.ArrayList;
import java.util.List;
import java.util.function.ToDoubleFunction;

/** Estimates the present ingress rate, and the rate that the cluster should be sized for. */
final class DemandForecaster {
  private static final int MIN_SAMPLE_COUNT = 3;
  private static final int MEDIAN_SAMPLE_COUNT = 5;
  private static final int TREND_SAMPLE_COUNT = 8;
  private static final double CATCH_UP_SECONDS = 10;
  private static final double THROTTLED_GROWTH = 0.5;
  private static final double MAX_BACKLOG_GROWTH = 0.5;
  private static final double MAX_TOTAL_GROWTH = 3;

  private record Point(double seconds, ClusterSample sample) {}

  /** The latest samples, newest first. */
  private final List<Point> history = new ArrayList<>();

  void addSample(double nowSeconds, ClusterSample sample) {
    history.addFirst(new Point(nowSeconds, sample));
    if (history.size() > TREND_SAMPLE_COUNT) {
      history.removeLast();
    }
  }

  boolean hasEnoughSamples() {
    return history.size() >= MIN_SAMPLE_COUNT;
  }

  /** Returns the admitted records per second, without short bursts and gaps. */
  double estimateCurrentRate() {
    double slope = estimateSlope();
    return computeMedian(
        point ->
            point.sample().ingressRate()
                + slope * (history.getFirst().seconds() - point.seconds()));
  }

  /** Returns the rate that covers the trend for {@code horizonSeconds}, and clears the backlog. */
  double forecastRate(double horizonSeconds) {
    double rate = estimateCurrentRate();
    double trendGrowth = Rates.divideOrZero(estimateSlope() * horizonSeconds, rate);
    double backlogGrowth =
        computeMedian(point -> point.sample().warmBacklogSeconds()) / CATCH_UP_SECONDS;
    // Throttling hides the offered rate. Each round of new workers raises the admitted rate, so
    // this factor compounds until the throttling ends.
    double throttledGrowth =
        THROTTLED_GROWTH * computeMedian(point -> point.sample().throttlingFraction());
    double catchUpGrowth = Math.max(throttledGrowth, Math.min(backlogGrowth, MAX_BACKLOG_GROWTH));
    return rate * Math.min(1 + trendGrowth + catchUpGrowth, MAX_TOTAL_GROWTH);
  }

  /**
   * Returns the growth of the rate per second, or 0 unless the rate rose between all consecutive
   * pairs of samples. A regression line would extrapolate noise, and a step as if it were a ramp.
   */
  private double estimateSlope() {
    if (history.size() < TREND_SAMPLE_COUNT) {
      return 0;
    }
    double minSlope =
        Math.min(computePairSlope(0), Math.min(computePairSlope(2), computePairSlope(4)));
    double recentSlope = Math.max(computePairSlope(0), minSlope);
    return Math.max(0, Math.min(recentSlope, 2 * minSlope));
  }

  /** Returns the slope between the pair of samples at {@code index} and the preceding pair. */
  private double computePairSlope(int index) {
    double rateChange = 0;
    double seconds = 0;
    for (int offset = index; offset < index + 2; offset++) {
      Point later = history.get(offset);
      Point earlier = history.get(offset + 2);
      rateChange += later.sample().ingressRate() - earlier.sample().ingressRate();
      seconds += later.seconds() - earlier.seconds();
    }
    return rateChange / seconds;
  }

  private double computeMedian(ToDoubleFunction<Point> metric) {
    double[] values =
        history.stream().limit(MEDIAN_SAMPLE_COUNT).mapToDouble(metric).sorted().toArray();
    return values.length == 0 ? 0 : values[values.length / 2];
  }
}
