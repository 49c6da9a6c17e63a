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
  private double rampStartRate;

  public void addSample(double nowSeconds, Demand demand, RateHistory history) {
    trend.addSample(nowSeconds, demand.rate());
    if (trend.computeSlope() == 0) {
      rampStartRate = trend.computeRate();
    }
    backlogRecords = demand.backlogRecords();
    if (history.rates().size() != searchedHistory.rates().size()
        || history.startTimeMs() != searchedHistory.startTimeMs()) {
      searchedHistory = history;
      pattern = RatePattern.findPattern(history);
    }
  }

  public boolean hasEnoughSamples() {
    return trend.hasEnoughSamples();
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
    // Producers whose buffers were full create more as those drain, which is no ramp.
    boolean isCatchingUp = backlogRecords > rate;
    // The further a ramp has come, the more likely it is to end instead of steepening.
    double margin =
        isRampPredicted || isCatchingUp
            ? 0
            : Tuning.RAMP_MARGIN * Numerics.divideOrZero(rampStartRate, rate);
    double rampRate = Math.min(maxRate, rate + (1 + margin) * rise);
    double catchUpRate = Math.min(maxRate, rate + backlogRecords / Tuning.WARM_UP_SECONDS);
    double expectedRate =
        Math.max(Math.min(maxRate, rate + rise), Math.max(patternRate, catchUpRate));
    Map.Entry<String, Double> highest =
        Collections.max(
            List.of(
                Map.entry("the present rate", rate),
                Map.entry("the repeating pattern", patternRate),
                Map.entry("a ramp", rampRate),
                Map.entry("a backlog", catchUpRate)),
            Map.Entry.comparingByValue());
    return new Forecast(rate, placementRate, expectedRate, highest.getValue(), highest.getKey());
  }
}
