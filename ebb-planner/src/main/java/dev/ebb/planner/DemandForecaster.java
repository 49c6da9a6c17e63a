package dev.ebb.planner;

import java.util.ArrayList;
import java.util.List;
import java.util.function.ToDoubleFunction;

/** Estimates the present ingress rate, and the rate that the cluster should be sized for. */
final class DemandForecaster {
  private static final int MIN_SAMPLE_COUNT = 3;
  private static final int MAX_SAMPLE_COUNT = 5;
  private static final double CATCH_UP_SECONDS = 10;
  private static final double THROTTLED_GROWTH = 0.75;
  private static final double MAX_BACKLOG_GROWTH = 0.5;
  private static final double MAX_TOTAL_GROWTH = 3;

  private record Point(double seconds, ClusterSample sample) {}

  /** The latest samples, newest first. */
  private final List<Point> history = new ArrayList<>();

  private final TrendEstimator trend = new TrendEstimator();

  void addSample(double nowSeconds, ClusterSample sample) {
    history.addFirst(new Point(nowSeconds, sample));
    if (history.size() > MAX_SAMPLE_COUNT) {
      history.removeLast();
    }
    if (sample.isOverloaded()) {
      // The admitted rate now follows the capacity, so its trend says nothing about demand.
      trend.discardSamples();
    } else {
      trend.addSample(nowSeconds, sample.ingressRate());
    }
  }

  boolean hasEnoughSamples() {
    return history.size() >= MIN_SAMPLE_COUNT;
  }

  /** Returns the admitted records per second, without short bursts and gaps. */
  double estimateCurrentRate() {
    return computeMedian(
        point ->
            point.sample().ingressRate()
                + trend.getSlope() * (history.getFirst().seconds() - point.seconds()));
  }

  /** Returns the rate that covers the trend for {@code horizonSeconds}, and clears the backlog. */
  double forecastRate(double horizonSeconds) {
    double rate = estimateCurrentRate();
    double trendGrowth = Rates.divideOrZero(trend.getSlope() * horizonSeconds, rate);
    double backlogGrowth =
        computeMedian(point -> point.sample().warmBacklogSeconds()) / CATCH_UP_SECONDS;
    // Throttling hides the offered rate. Each round of new workers raises the admitted rate, so
    // this factor compounds until the throttling ends.
    double throttledGrowth =
        THROTTLED_GROWTH
            * computeMedian(
                point -> point.sample().isOverloaded() ? point.sample().busyFraction() : 0);
    double catchUpGrowth = Math.max(throttledGrowth, Math.min(backlogGrowth, MAX_BACKLOG_GROWTH));
    return rate * Math.min(1 + trendGrowth + catchUpGrowth, MAX_TOTAL_GROWTH);
  }

  private double computeMedian(ToDoubleFunction<Point> metric) {
    return Rates.computeMedian(history.stream().mapToDouble(metric));
  }
}
