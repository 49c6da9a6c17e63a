package dev.ebb.planner.forecast;

/**
 * The ingress rates to plan for, in records per second.
 *
 * @param placementRate the rate by the time that a move would have ended
 * @param sizingRate the highest rate before a worker that is requested later could help
 * @param scaleInMargin the multiple of {@code sizingRate} for which fewer workers must suffice
 * @param cause why {@code sizingRate} is what it is, for operators
 */
public record Forecast(
    double currentRate,
    double placementRate,
    double sizingRate,
    double scaleInMargin,
    String cause) {

  /** Returns this forecast for a pipeline that cannot exceed {@code maxRate}. */
  public Forecast limitRate(double maxRate) {
    return sizingRate <= maxRate
        ? this
        : new Forecast(
            currentRate,
            Math.min(placementRate, maxRate),
            maxRate,
            scaleInMargin,
            "the limit of the busiest task");
  }
}
