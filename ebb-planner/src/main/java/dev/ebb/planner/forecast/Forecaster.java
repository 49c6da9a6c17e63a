package dev.ebb.planner.forecast;

import dev.ebb.planner.Numerics;
import dev.ebb.planner.RateHistory;
import dev.ebb.planner.Tuning;
import dev.ebb.planner.estimate.Demand;
import org.jspecify.annotations.Nullable;

/** Turns samples of the {@link Demand} into a {@link Forecast}. */
public final class Forecaster {
  private final TrendEstimator trend = new TrendEstimator();
  private final StallFilter stallFilter = new StallFilter();
  private RateHistory searchedHistory = RateHistory.EMPTY;
  private @Nullable RatePattern pattern;
  private double backlogRecords;
  private double backlogGrowth;
  private double secondsSinceIdle = Double.POSITIVE_INFINITY;
  private double secondsSinceBacklog = Double.POSITIVE_INFINITY;
  private double secondsSinceCatchUp = Double.POSITIVE_INFINITY;

  /** The highest rate, which fades. */
  private double peakRate;

  private double secondsSinceRamp = Double.POSITIVE_INFINITY;
  private double rampStartRate;
  private double backlogSeconds;

  /** The growth of the rate per second that the forecast continues. */
  private double slope;

  /** The latest {@link #slope} from samples that were not distorted. */
  private double undistortedSlope;

  /** The time for which the input has not paused. */
  private double trafficSeconds;

  /** The time since the input last had more than a short burst. */
  private double secondsSinceTraffic = Double.POSITIVE_INFINITY;

  public void addSample(double nowSeconds, Demand demand, RateHistory history) {
    secondsSinceRamp++;
    trend.addSample(
        nowSeconds,
        stallFilter.filterRate(demand, trend.computeRate() + slope, trend.estimateNoise()),
        demand.isThrottled() || demand.isSaturated() || demand.isCatchingUp());
    updateSlope(demand);
    if (slope == 0 && secondsSinceRamp > Tuning.WARM_UP_SECONDS) {
      rampStartRate = trend.computeRate();
    }
    peakRate =
        Math.max(
            trend.computeRate(), Numerics.computeDecay(1, Tuning.HALF_LIFE_SECONDS) * peakRate);
    trafficSeconds = demand.rate() > Tuning.PAUSE_FRACTION * peakRate ? trafficSeconds + 1 : 0;
    secondsSinceTraffic = trafficSeconds >= Tuning.WARM_UP_SECONDS ? 0 : secondsSinceTraffic + 1;
    backlogRecords = demand.backlogRecords();
    backlogGrowth = demand.backlogGrowth();
    backlogSeconds = backlogRecords > 0 ? backlogSeconds + 1 : 0;
    secondsSinceCatchUp = demand.isCatchingUp() ? 0 : secondsSinceCatchUp + 1;
    if (history.rates().size() != searchedHistory.rates().size()
        || history.startTimeMs() != searchedHistory.startTimeMs()) {
      searchedHistory = history;
      pattern = RatePattern.findPattern(history);
    }
  }

  /**
   * While the workers limit the rate, it rises with each one that is added. That is no ramp, and
   * the backlog already calls for further workers. Nor is the start of a producer, whose first
   * seconds are slow.
   */
  private void updateSlope(Demand demand) {
    secondsSinceBacklog = demand.backlogRecords() > 0 ? 0 : secondsSinceBacklog + 1;
    secondsSinceIdle = trend.computeRate() == 0 ? 0 : secondsSinceIdle + 1;
    slope = secondsSinceIdle < Tuning.TREND_BLOCK_SIZES.getLast() ? 0 : trend.computeSlope();
    if (!trend.isDistorted()) {
      undistortedSlope = slope;
    } else if (secondsSinceBacklog < Tuning.HALF_LIFE_SECONDS) {
      slope = Math.min(slope, undistortedSlope);
    }
  }

  public boolean hasEnoughSamples() {
    return trend.hasEnoughSamples();
  }

  /**
   * Returns whether the rate is no basis for a scale-in: a rise may be beginning, or the input has
   * just paused, as between a bulk load and the traffic that it prepares.
   */
  public boolean mayStartRising() {
    return trend.getLatestRate() > (1 + 2 * Tuning.LOAD_TOLERANCE) * trend.computeRate()
        || (secondsSinceTraffic > 0 && secondsSinceTraffic < Tuning.MAX_PAUSE_SECONDS);
  }

  /** Returns whether a backlog is shrinking, so that the tasks execute more than the rate needs. */
  public boolean isCatchingUp() {
    return secondsSinceCatchUp <= Tuning.TRANSIENT_SECONDS;
  }

  public @Nullable Double getPatternPeriodSeconds() {
    return pattern == null ? null : pattern.getPeriodSeconds();
  }

  /**
   * Returns the forecast for workers that help {@code leadSeconds} after their request. They should
   * hold the expected rate at the target load, and the highest plausible rate without saturation.
   */
  public Forecast createForecast(double leadSeconds) {
    // The records that tasks admit now show the rate at which they were created.
    double lagSeconds = Numerics.divideOrZero(backlogRecords, trend.computeRate());
    double rate = trend.computeRate() + slope * Math.min(lagSeconds, Tuning.WARM_UP_SECONDS);
    double maxRate = Tuning.MAX_GROWTH * rate;
    double patternRate = predictPattern(rate, leadSeconds);
    double rampRate = Math.min(maxRate, rate + slope * leadSeconds);
    // A ramp that the pattern predicts will be as steep as it was then.
    boolean isRampPredicted = patternRate - rate > slope * leadSeconds / 2;
    double steeperRate = isRampPredicted ? rate : predictSteeperRamp(rate, leadSeconds);
    double catchUpRate = computeCatchUpRate(rate, leadSeconds);
    String cause = "the present rate";
    if (catchUpRate > Math.max(steeperRate, patternRate)) {
      cause = "a backlog";
    } else if (Math.max(patternRate, rampRate) > rate) {
      cause = patternRate > rampRate ? "the repeating pattern" : "a ramp";
    }
    if (slope > 0 || patternRate > (1 + Tuning.LOAD_TOLERANCE) * rate) {
      secondsSinceRamp = 0;
    }
    double laterRate =
        Math.max(
            predictPattern(rate, 2 * leadSeconds),
            Math.min(maxRate, rate + 2 * slope * leadSeconds));
    return new Forecast(
        rate,
        Math.min(maxRate, rate + slope * Tuning.MOVE_SECONDS),
        Math.max(patternRate, rampRate),
        Math.min(laterRate, Tuning.MAX_STEP_GROWTH * Math.max(patternRate, rampRate)),
        Math.min(maxRate, Math.max(steeperRate, catchUpRate)),
        // Noise hides a shallow ramp for seconds at a time.
        secondsSinceRamp <= Tuning.TRANSIENT_SECONDS,
        cause);
  }

  private double predictPattern(double rate, double seconds) {
    return pattern == null ? rate : rate * pattern.predictGrowth(seconds);
  }

  /**
   * Noise can imitate a slope, but not a large rise, so the rise so far limits the next one. A ramp
   * that has multiplied its rate is more likely to end than to steepen.
   */
  private double predictSteeperRamp(double rate, double leadSeconds) {
    double rise = Math.clamp(rate - rampStartRate, 0, slope * leadSeconds);
    return Math.min(
        rate + Tuning.RAMP_STEEPENING * rise, Tuning.MAX_YOUNG_RAMP_GROWTH * rampStartRate);
  }

  /** The backlog grows until the workers help that were requested at its start. */
  private double computeCatchUpRate(double rate, double leadSeconds) {
    double finalRecords =
        backlogRecords + backlogGrowth * Math.max(0, leadSeconds - backlogSeconds);
    return isCatchingUp() ? rate : rate + finalRecords / Tuning.CATCH_UP_SECONDS;
  }
}
