package dev.ebb.planner.optimize;

import dev.ebb.planner.Numerics;
import dev.ebb.planner.Tuning;
import dev.ebb.planner.forecast.Forecast;
import dev.ebb.planner.model.Placement;

/** Chooses the rates within a {@link Forecast} at which candidates are compared. */
final class PlanningRates {
  private PlanningRates() {}

  /**
   * Returns the highest forecast rate that the workers of {@code placement} have room for. Moves
   * are safest while the loads are still low.
   */
  static double chooseRateForMoves(Placement placement, Forecast forecast) {
    return findRate(
        placement,
        placement.getModel().getTargetLoad(),
        forecast.placementRate(),
        forecast.sizingRate());
  }

  /**
   * Discounts the forecast's margin, which is seldom needed. An event that is e^n times less likely
   * has the same expected risk at a load that is n scales higher.
   */
  static double chooseRateForCount(Placement placement, Forecast forecast) {
    double load =
        placement.copyAtRate(forecast.sizingRate()).predictMeanLoad() - 2 * Tuning.RISK_SCALE;
    return findRate(placement, load, forecast.expectedRate(), forecast.sizingRate());
  }

  /**
   * Returns the rate from {@code minRate} to {@code maxRate} that is nearest to {@code meanLoad}.
   */
  private static double findRate(
      Placement placement, double meanLoad, double minRate, double maxRate) {
    double minLoad = placement.copyAtRate(minRate).predictMeanLoad();
    double maxLoad = placement.copyAtRate(maxRate).predictMeanLoad();
    double fraction =
        Math.clamp(Numerics.divideOrZero(meanLoad - minLoad, maxLoad - minLoad), 0, 1);
    return minRate + fraction * (maxRate - minRate);
  }
}
