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
  private RateHistory searchedHistory = RateHistory.EMPTY;
  private @Nullable RatePattern pattern;
  private double backlogRecords;
  private double backlogGrowth;
  private double secondsSinceCatchUp = Double.POSITIVE_INFINITY;

  // The highest slope and the highest rate, both of which fade.
  private double peakSlope;
  private double peakRate;

  // The same without fading.
  private double maxSlope;
  private double maxSeenRate;

  private double secondsSinceRamp = Double.POSITIVE_INFINITY;
  private double rampStartRate;

  /** The highest rate that the present ramp has been expected to reach. */
  private double rampSizingRate;

  /** Whether the samples have been distorted ever since a ramp, which may then be going on. */
  private boolean mayHideRamp;

  private double lastRiseSeconds = Double.NEGATIVE_INFINITY;

  public void addSample(double nowSeconds, Demand demand, RateHistory history) {
    secondsSinceRamp++;
    trend.addSample(
        nowSeconds,
        demand.rate(),
        demand.isThrottled() || demand.isSaturated() || demand.isCatchingUp());
    if (trend.computeSlope() > 0) {
      lastRiseSeconds = nowSeconds;
    } else if (nowSeconds - lastRiseSeconds > Tuning.WARM_UP_SECONDS) {
      rampStartRate = trend.computeRate();
    }
    mayHideRamp =
        trend.isDistorted() && (mayHideRamp || secondsSinceRamp <= Tuning.SCALE_IN_SECONDS);
    double decay = Numerics.computeDecay(1, Tuning.RAMP_HALF_LIFE_SECONDS);
    peakSlope = Math.max(trend.isDistorted() ? 0 : trend.computeSlope(), decay * peakSlope);
    peakRate = Math.max(trend.computeRate(), decay * peakRate);
    maxSlope = Math.max(maxSlope, peakSlope);
    maxSeenRate = Math.max(maxSeenRate, trend.isDistorted() ? 0 : trend.computeRate());
    backlogRecords = demand.backlogRecords();
    backlogGrowth = demand.backlogGrowth();
    secondsSinceCatchUp = demand.isCatchingUp() ? 0 : secondsSinceCatchUp + 1;
    if (history.rates().size() != searchedHistory.rates().size()
        || history.startTimeMs() != searchedHistory.startTimeMs()) {
      searchedHistory = history;
      pattern = RatePattern.findPattern(history);
    }
  }

  public boolean hasEnoughSamples() {
    return trend.hasEnoughSamples();
  }

  /** Returns whether a rise may be beginning, which the next samples will show. */
  public boolean mayStartRising() {
    return trend.getLatestRate() > (1 + 2 * Tuning.LOAD_TOLERANCE) * trend.computeRate();
  }

  public @Nullable Double getPatternPeriodSeconds() {
    return pattern == null ? null : pattern.getPeriodSeconds();
  }

  /** Returns the forecast for workers that help {@code leadSeconds} after their request. */
  public Forecast createForecast(double leadSeconds) {
    double rate = trend.computeRate();
    double slope = trend.computeSlope();
    double maxRate = Tuning.MAX_GROWTH * rate;
    double placementRate = Math.min(maxRate, rate + slope * Tuning.MOVE_SECONDS);
    double patternRate = pattern == null ? rate : rate * pattern.predictGrowth(leadSeconds);
    double rise = slope * leadSeconds;
    boolean isRampPredicted = patternRate - rate > rise / 2;
    // Earlier ramps show how steep one gets, up to the rate that they have reached.
    double steeperSlope =
        rate < (1 - 2 * Tuning.LOAD_TOLERANCE) * maxSeenRate
            ? Math.min(Tuning.RAMP_MARGIN * slope, maxSlope)
            : Tuning.RAMP_MARGIN * slope;
    // A ramp that has come far is more likely to end than to steepen.
    double steeperRate =
        isRampPredicted || trend.isDistorted()
            ? 0
            : Math.min(
                rate + steeperSlope * leadSeconds,
                Tuning.MAX_GROWTH * Tuning.MAX_GROWTH * rampStartRate);
    double rampRate = Math.min(maxRate, Math.max(rate + rise, steeperRate));
    // The backlog grows until the workers help, and they clear it in half as long.
    double catchUpRate =
        Math.min(maxRate, rate + Math.max(2 * backlogGrowth, backlogRecords / leadSeconds));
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
    Forecast.Trend kind = Forecast.Trend.LEVEL;
    if (secondsSinceCatchUp <= Tuning.TRANSIENT_SECONDS) {
      kind = Forecast.Trend.CATCHING_UP;
    } else if (secondsSinceRamp <= Tuning.SCALE_IN_SECONDS) {
      // Noise hides a shallow ramp for seconds at a time.
      kind = Forecast.Trend.RISING;
    }
    // A rate that has fallen may return as fast as it came.
    double returningRate =
        Math.min(
            rate + peakSlope * leadSeconds, mayHideRamp ? maxRate : Math.min(maxRate, peakRate));
    // One slow second hides a ramp's reserve, which must not release the workers bought for it.
    rampSizingRate = kind == Forecast.Trend.RISING ? Math.max(rampSizingRate, rampRate) : 0;
    double keptRate =
        Math.max(Math.max(highest.getValue(), returningRate), Math.min(maxRate, rampSizingRate));
    return new Forecast(rate, placementRate, highest.getValue(), keptRate, kind, highest.getKey());
  }
}
