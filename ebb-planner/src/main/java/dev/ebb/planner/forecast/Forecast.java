package dev.ebb.planner.forecast;

/**
 * The ingress rates to plan for, in records per second.
 *
 * @param placementRate the rate by the time that a move would have ended
 * @param sizingRate the highest rate before a worker that is requested later could help
 * @param stepRate the rate, at least {@code sizingRate}, for which a scale-out on a ramp adds
 *     workers, so that the next one is not due soon
 * @param keptRate the rate, at least {@code stepRate}, for which a scale-in must leave workers
 * @param trend what has been happening to the demand
 * @param cause why {@code sizingRate} is what it is, for operators
 */
public record Forecast(
    double currentRate,
    double placementRate,
    double sizingRate,
    double stepRate,
    double keptRate,
    Trend trend,
    String cause) {
  /** The {@code cause} of a rate that is lower than the demand. */
  public static final String TASK_LIMIT = "the limit of the busiest task";

  /** How far {@code sizingRate} can be trusted. */
  public enum Trend {
    /** It may include noise. */
    LEVEL,
    /** A ramp or a pattern puts it clearly above the present rate. */
    RISING
  }

  /** Returns this forecast for a pipeline that cannot exceed {@code maxRate}. */
  public Forecast limitRate(double maxRate) {
    return new Forecast(
        currentRate,
        Math.min(placementRate, maxRate),
        Math.min(sizingRate, maxRate),
        Math.min(stepRate, maxRate),
        Math.min(keptRate, maxRate),
        trend,
        sizingRate <= maxRate ? cause : TASK_LIMIT);
  }
}
