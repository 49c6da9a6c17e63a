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
  private double rampStartRate;
  private double lastRiseSeconds = Double.NEGATIVE_INFINITY;

  /** The time of the latest rise that was steeper than a steady rate's drift. */
  private double lastRampSeconds = Double.NEGATIVE_INFINITY;

  public void addSample(double nowSeconds, Demand demand, RateHistory history) {
    trend.addSample(nowSeconds, demand.rate(), demand.isThrottled());
    if (trend.computeSlope() > 0) {
      lastRiseSeconds = nowSeconds;
    } else if (nowSeconds - lastRiseSeconds > Tuning.WARM_UP_SECONDS) {
      rampStartRate = trend.computeRate();
    }
    if (trend.computeSlope() * Tuning.HALF_LIFE_SECONDS
        > Tuning.LOAD_TOLERANCE * trend.computeRate()) {
      lastRampSeconds = nowSeconds;
    }
    backlogRecords = demand.backlogRecords();
    backlogGrowth = demand.backlogGrowth();
    if (history.rates().size() != searchedHistory.rates().size()
        || history.startTimeMs() != searchedHistory.startTimeMs()) {
      searchedHistory = history;
      pattern = RatePattern.findPattern(history);
    }
  }

  public boolean hasEnoughSamples() {
    return trend.hasEnoughSamples();
  }

  /** Returns whether a ramp may be beginning or ending, which the next samples will show. */
  public boolean isTrendUncertain(double nowSeconds) {
    return trend.getLatestRate() > (1 + 2 * Tuning.LOAD_TOLERANCE) * trend.computeRate()
        || (isRising(nowSeconds) && trend.computeSlope() == 0);
  }

  /** Returns whether the rate is on a ramp. Noise hides a shallow one for seconds at a time. */
  public boolean isRising(double nowSeconds) {
    return nowSeconds - lastRampSeconds <= Tuning.TREND_BLOCK_SIZES.getLast();
  }

  public @Nullable Double getPatternPeriodSeconds() {
    return pattern == null ? null : pattern.getPeriodSeconds();
  }

  /**
   * Returns the forecast for workers that help {@code leadSeconds} after their request, and whose
   * loads have {@code noise}.
   */
  public Forecast createForecast(double leadSeconds, double noise) {
    double rate = trend.computeRate();
    double slope = trend.computeSlope();
    double maxRate = Tuning.MAX_GROWTH * rate;
    double placementRate = Math.min(maxRate, rate + slope * Tuning.MOVE_SECONDS);
    double patternRate = pattern == null ? rate : rate * pattern.predictGrowth(leadSeconds);
    double rise = slope * leadSeconds;
    boolean isRampPredicted = patternRate - rate > rise / 2;
    // A ramp that has come far is more likely to end than to steepen.
    double steeperRate =
        isRampPredicted || trend.isDistorted()
            ? 0
            : Math.min(
                rate + Tuning.RAMP_MARGIN * rise,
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
    // A steady rate needs a margin only for the machines, and a falling one creates it by itself.
    double margin =
        Numerics.interpolate(
            Tuning.QUIET_SCALE_IN_MARGIN, Tuning.SCALE_IN_MARGIN, trend.isSteady() ? noise : 1);
    double scaleInMargin = Math.max(1, margin * trend.computeDeclineFactor());
    return new Forecast(rate, placementRate, highest.getValue(), scaleInMargin, highest.getKey());
  }
}
