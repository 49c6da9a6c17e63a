package dev.ebb.planner.forecast;

import dev.ebb.planner.Numerics;
import dev.ebb.planner.RateHistory;
import dev.ebb.planner.Tuning;
import dev.ebb.planner.estimate.Demand;
import java.util.Collections;
import java.util.List;
import java.util.Map;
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

  // The highest slope and the highest rate, both of which fade.
  private double peakSlope;
  private double peakRate;

  // The highest slope and the highest rate of any ramp.
  private double maxSlope;
  private double maxRampRate;

  /** The highest rate of the ramps before the present one. */
  private double earlierPeakRate;

  private double secondsSinceRamp = Double.POSITIVE_INFINITY;
  private double rampStartRate;

  /** The growth of the rate per second that the forecast continues. */
  private double slope;

  /** The latest {@link #slope} from samples that were not distorted. */
  private double undistortedSlope;

  /** The time for which the input has not paused. */
  private double trafficSeconds;

  /** The time since the input last had more than a short burst. */
  private double secondsSinceTraffic = Double.POSITIVE_INFINITY;

  /** Whether the samples have been distorted ever since a ramp, which may then be going on. */
  private boolean mayHideRamp;

  private double lastRiseSeconds = Double.NEGATIVE_INFINITY;

  public void addSample(double nowSeconds, Demand demand, RateHistory history) {
    secondsSinceRamp++;
    trend.addSample(
        nowSeconds,
        stallFilter.filterRate(demand, trend.computeRate() + slope, trend.estimateNoise()),
        demand.isThrottled() || demand.isSaturated() || demand.isCatchingUp());
    updateSlope(demand);
    if (slope > 0) {
      lastRiseSeconds = nowSeconds;
    } else if (nowSeconds - lastRiseSeconds > Tuning.WARM_UP_SECONDS) {
      rampStartRate = trend.computeRate();
    }
    mayHideRamp =
        trend.isDistorted() && (mayHideRamp || secondsSinceRamp <= Tuning.SCALE_IN_SECONDS);
    double decay = Numerics.computeDecay(1, Tuning.RAMP_HALF_LIFE_SECONDS);
    peakSlope = Math.max(trend.isDistorted() ? 0 : slope, decay * peakSlope);
    peakRate = Math.max(trend.computeRate(), decay * peakRate);
    maxSlope = Math.max(maxSlope, peakSlope);
    if (slope > 0 && !trend.isDistorted()) {
      maxRampRate = Math.max(maxRampRate, trend.computeRate());
    }
    if (trend.computeRate() < (1 - 2 * Tuning.LOAD_TOLERANCE) * maxRampRate) {
      earlierPeakRate = maxRampRate;
    }
    trafficSeconds = demand.rate() > Tuning.PAUSE_FRACTION * peakRate ? trafficSeconds + 1 : 0;
    secondsSinceTraffic = trafficSeconds >= Tuning.WARM_UP_SECONDS ? 0 : secondsSinceTraffic + 1;
    backlogRecords = demand.backlogRecords();
    backlogGrowth = demand.backlogGrowth();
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

  /** Returns the forecast for workers that help {@code leadSeconds} after their request. */
  public Forecast createForecast(double leadSeconds) {
    // The records that tasks admit now show the rate at which they were created.
    double lagSeconds = Numerics.divideOrZero(backlogRecords, trend.computeRate());
    double rate = trend.computeRate() + slope * Math.min(lagSeconds, Tuning.WARM_UP_SECONDS);
    double maxRate = Tuning.MAX_GROWTH * rate;
    double placementRate = Math.min(maxRate, rate + slope * Tuning.MOVE_SECONDS);
    double patternRate = pattern == null ? rate : rate * pattern.predictGrowth(leadSeconds);
    boolean isRampPredicted = patternRate - rate > slope * leadSeconds / 2;
    double steeperRise = isRampPredicted ? 0 : computeSteeperRise(rate, leadSeconds);
    double continuedRate = rate + slope * (leadSeconds + Tuning.RAMP_LEAD_SECONDS);
    double rampRate =
        Math.min(maxRate, Math.max(continuedRate, limitYoungRamp(rate + steeperRise)));
    // The backlog grows until the workers help, and they clear it in half as long.
    double catchUpRate =
        isCatchingUp()
            ? rate
            : Math.min(maxRate, rate + Math.max(2 * backlogGrowth, backlogRecords / leadSeconds));
    Map.Entry<String, Double> highest =
        Collections.max(
            List.of(
                Map.entry("the present rate", rate),
                Map.entry("the repeating pattern", patternRate),
                Map.entry("a ramp", rampRate),
                Map.entry("a backlog", catchUpRate)),
            Map.Entry.comparingByValue());
    if (Math.max(rampRate, patternRate) > (1 + Tuning.LOAD_TOLERANCE) * rate) {
      secondsSinceRamp = 0;
    }
    // Noise hides a shallow ramp for seconds at a time.
    Forecast.Trend kind =
        secondsSinceRamp <= Tuning.SCALE_IN_SECONDS ? Forecast.Trend.RISING : Forecast.Trend.LEVEL;
    // A rate that has fallen may return as fast as it came.
    double returningRate =
        Math.min(
            rate + peakSlope * leadSeconds, mayHideRamp ? maxRate : Math.min(maxRate, peakRate));
    double stepRate = highest.getValue();
    double keptRate = Math.max(stepRate, returningRate);
    if (kind == Forecast.Trend.RISING) {
      stepRate = Math.max(stepRate, computeStepRate(rate, rampRate, steeperRise));
      // The ramp will need any worker but those of a gross surplus.
      keptRate = Tuning.MAX_GROWTH * stepRate;
    }
    return new Forecast(
        rate, placementRate, highest.getValue(), stepRate, keptRate, kind, highest.getKey());
  }

  /** Returns the rise from {@code rate} within {@code leadSeconds}, if the ramp steepens now. */
  private double computeSteeperRise(double rate, double leadSeconds) {
    // Distorted samples neither raise the margin nor remove it.
    double steeperSlope = Tuning.RAMP_MARGIN * Math.min(slope, undistortedSlope);
    // Earlier ramps show how steep one gets, up to the rate that they have reached.
    boolean isRepeated = rate < earlierPeakRate;
    // Noise can imitate a slope, but not a large rise.
    double riseSoFar = rate - Math.max(rampStartRate, isRepeated ? 0 : earlierPeakRate);
    return Math.min(
        (isRepeated ? Math.min(steeperSlope, maxSlope) : steeperSlope) * leadSeconds,
        Tuning.RAMP_MARGIN * riseSoFar);
  }

  private double computeStepRate(double rate, double rampRate, double steeperRise) {
    // The forecast of a young ramp grows faster than its rate.
    double stepRate =
        Math.max(
            rampRate + slope * Tuning.RAMP_STEP_SECONDS,
            limitYoungRamp(rate + 2 * Math.min(steeperRise, rampRate - rate)));
    return rate < earlierPeakRate ? Math.min(stepRate, earlierPeakRate) : stepRate;
  }

  /** A ramp that has come far is more likely to end than to steepen. */
  private double limitYoungRamp(double rate) {
    return Math.min(rate, Tuning.MAX_GROWTH * Tuning.MAX_GROWTH * rampStartRate);
  }
}
