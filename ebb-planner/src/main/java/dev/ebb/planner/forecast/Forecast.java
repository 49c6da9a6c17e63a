package dev.ebb.planner.forecast;

/**
 * The ingress rates to plan for, in records per second.
 *
 * @param placementRate the rate by the time that a move would have ended
 * @param sizingRate the highest rate that is expected until a worker that is requested later helps
 * @param keptRate the same for twice that time. A change of the count is sized for it, so that the
 *     next change is not due at once.
 * @param peakRate the rate that must not saturate the workers: that of a ramp that steepens, or one
 *     that clears a backlog
 * @param isRising whether a ramp or a pattern puts {@code sizingRate} clearly above the present
 * @param cause why {@code sizingRate} is what it is, for operators
 */
public record Forecast(
    double currentRate,
    double placementRate,
    double sizingRate,
    double keptRate,
    double peakRate,
    boolean isRising,
    String cause) {

  /** The {@code cause} of a rate that is lower than the demand. */
  public static final String TASK_LIMIT = "the limit of the busiest task";

  /** Returns this forecast for a pipeline that cannot exceed {@code maxRate}. */
  public Forecast limitRate(double maxRate) {
    return new Forecast(
        currentRate,
        Math.min(placementRate, maxRate),
        Math.min(sizingRate, maxRate),
        Math.min(keptRate, maxRate),
        Math.min(peakRate, maxRate),
        isRising,
        sizingRate <= maxRate ? cause : TASK_LIMIT);
  }
}
