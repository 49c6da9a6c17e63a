package dev.ebb.planner;

import java.util.ArrayList;
import java.util.List;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/** Estimates the rate that producers offer, now and by the time that a new worker could help. */
final class DemandForecaster {
  private static final int SAMPLE_COUNT = 3;

  /** The time in which a backlog should be gone, once the workers for it have arrived. */
  private static final double CATCH_UP_SECONDS = 10;

  /** A backlog of this length is ordinary queueing. */
  private static final double TOLERATED_BACKLOG_SECONDS = 0.5;

  // A ramp may steepen, and new workers come too late for that. So its slope is multiplied, as long
  // as the result stays within a multiple of the present rate.
  private static final double RAMP_MARGIN = 3;
  private static final double MAX_MARGIN_GROWTH = 1.7;
  private static final double MAX_GROWTH = 2.5;

  /** A ramp is assumed to go on for this long after it was last detected, or after a stall. */
  private static final double SLOPE_HOLD_SECONDS = 5;

  private static final double DISTURBED_SLOPE_HOLD_SECONDS = 10;
  private static final double MAX_SLOPE_AGE_SECONDS = 30;
  private static final double PATTERN_INTERVAL_SECONDS = 5;

  private record Point(double seconds, ClusterSample sample) {}

  /** The latest samples, newest first. */
  private final List<Point> points = new ArrayList<>();

  private TrendEstimator trend = new TrendEstimator();
  private @Nullable RatePattern pattern;
  private double nextPatternSeconds;
  private @Nullable ThrottlingEpisode episode;
  private double offeredRate;
  private double slope;
  private double slopeSeconds;
  private double catchUpSeconds = Double.NEGATIVE_INFINITY;

  void addSample(double nowSeconds, ClusterSample sample, RateHistory history) {
    double elapsedSeconds = points.isEmpty() ? 1 : nowSeconds - points.getFirst().seconds();
    points.addFirst(new Point(nowSeconds, sample));
    if (points.size() > SAMPLE_COUNT) {
      points.removeLast();
    }
    if (nowSeconds - slopeSeconds > MAX_SLOPE_AGE_SECONDS) {
      slope = 0;
    }
    if (points.stream().anyMatch(point -> point.sample().isThrottled())) {
      episode = episode == null ? new ThrottlingEpisode(offeredRate) : episode;
      episode.addSample(sample, slope * elapsedSeconds, elapsedSeconds);
      offeredRate = episode.getAssumedRate();
      catchUpSeconds = nowSeconds;
    } else {
      if (episode != null && episode.getSeconds() > DISTURBED_SLOPE_HOLD_SECONDS) {
        trend = new TrendEstimator(); // A step behind the gap in its samples would pass for a ramp.
      }
      episode = null;
      updateSlope(nowSeconds, sample);
      offeredRate =
          computeMedian(
              point -> point.sample().ingressRate() + slope * (nowSeconds - point.seconds()));
    }
    if (nowSeconds >= nextPatternSeconds) {
      nextPatternSeconds =
          nowSeconds + Math.max(PATTERN_INTERVAL_SECONDS, history.bucketMs() / 2e3);
      pattern = RatePattern.findPattern(history);
    }
  }

  private void updateSlope(double nowSeconds, ClusterSample sample) {
    trend.addSample(nowSeconds, sample.ingressRate());
    if (sample.isCatchingUp()) {
      catchUpSeconds = nowSeconds;
    }
    if (trend.getSlope() > 0) {
      slope = trend.getSlope();
      slopeSeconds = nowSeconds;
    } else if (nowSeconds - slopeSeconds > SLOPE_HOLD_SECONDS
        && nowSeconds - catchUpSeconds > DISTURBED_SLOPE_HOLD_SECONDS) {
      slope = 0;
    }
  }

  /** Returns {@link #getCurrentRate}, without what is only guessed. */
  double getKnownRate() {
    return episode == null ? offeredRate : episode.getKnownRate();
  }

  boolean isRising() {
    return slope > 0;
  }

  boolean isThrottled() {
    return episode != null;
  }

  boolean hasEnoughSamples() {
    return points.size() == SAMPLE_COUNT;
  }

  /** Returns the offered records per second, without short bursts and gaps. */
  double getCurrentRate() {
    return offeredRate;
  }

  @Nullable Double getPatternPeriodSeconds() {
    return pattern == null ? null : pattern.getPeriodSeconds();
  }

  /** Returns the highest rate to expect within {@code horizonSeconds}. */
  double forecastRate(double horizonSeconds) {
    double patternGrowth = pattern == null ? 1 : pattern.predictGrowth(horizonSeconds);
    return offeredRate
        * Math.max(patternGrowth, Math.min(MAX_GROWTH, 1 + computeTrendGrowth(horizonSeconds)));
  }

  /** Returns {@link #forecastRate}, with a margin for a ramp that the pattern does not predict. */
  double forecastRateWithMargin(double horizonSeconds) {
    double trendGrowth = computeTrendGrowth(horizonSeconds);
    boolean isPredicted =
        pattern != null && pattern.predictGrowth(horizonSeconds) > 1 + trendGrowth / 2;
    double marginGrowth =
        isPredicted ? 1 : Math.min(MAX_MARGIN_GROWTH, 1 + RAMP_MARGIN * trendGrowth);
    return Math.max(forecastRate(horizonSeconds), offeredRate * marginGrowth);
  }

  /**
   * Returns the rate at which to process in order to catch up, if the backlog keeps growing by the
   * fraction {@code deficit} of the offered rate for {@code waitSeconds}.
   */
  double computeCatchUpRate(double deficit, double waitSeconds) {
    double backlogSeconds =
        computeMedian(point -> point.sample().backlogSeconds())
            + (episode == null ? 0 : episode.getProducerBacklogSeconds())
            + deficit * waitSeconds;
    return offeredRate
        * (1 + Math.clamp((backlogSeconds - TOLERATED_BACKLOG_SECONDS) / CATCH_UP_SECONDS, 0, 1));
  }

  private double computeTrendGrowth(double horizonSeconds) {
    return Rates.divideOrZero(slope * horizonSeconds, offeredRate);
  }

  private double computeMedian(ToDoubleFunction<Point> metric) {
    return Rates.computeMedian(points.stream().mapToDouble(metric));
  }
}
