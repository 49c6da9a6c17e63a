package dev.ebb.planner.estimate;

import dev.ebb.cluster.trace.Trace;
import dev.ebb.planner.Tuning;
import java.time.Duration;

/**
 * Corrects the target load by its outcome, window by window. It falls at once after outputs were
 * late for lack of CPU time, and rises slowly while they have room. A host may throttle a machine
 * far below a load of 1, which no variation at lower loads shows.
 */
final class TargetLoadEstimator {
  // The latency limit applies to this quantile of each window.
  private static final double WINDOW_SECONDS = 10;
  private static final double LATE_FRACTION = 0.01;

  /** Outputs have room if they take at most this part of the limit. */
  private static final double ROOMY_FRACTION = 0.75;

  /** A queue that lasts for this part of a report shows a lack of CPU time. */
  private static final double MIN_QUEUE_FRACTION = 0.25;

  private static final double RISE_PER_WINDOW = 0.005;
  private static final double FALL_PER_WINDOW = 0.02;

  private double correction;
  private double secondsSinceLateWindow = Double.POSITIVE_INFINITY;

  /** The load before the present window, which an overload has not yet raised. */
  private double startLoad;

  private double windowSeconds;
  private long totalWeight;
  private long slowWeight;
  private long lateWeight;
  private boolean hasQueue;

  /** Returns the target load, given that which the variation of the loads allows. */
  double computeTargetLoad(double noiseLimit) {
    return Math.clamp(noiseLimit + correction, Tuning.MIN_TARGET_LOAD, Tuning.MAX_TARGET_LOAD);
  }

  /** Returns whether one of the last windows was late for lack of CPU time. */
  boolean hasBeenLate() {
    return isWindowLate() || secondsSinceLateWindow < 3 * WINDOW_SECONDS;
  }

  void addTrace(Trace trace, Duration latencyLimit) {
    long latencyMs = trace.spans().stream().mapToLong(Trace.Span::durationMs).sum();
    totalWeight += trace.weight();
    slowWeight += latencyMs > ROOMY_FRACTION * latencyLimit.toMillis() ? trace.weight() : 0;
    lateWeight += latencyMs >= latencyLimit.toMillis() ? trace.weight() : 0;
  }

  /** Adds a report in which the CPU was short for {@code fraction} of the time. */
  void addSaturation(double fraction) {
    hasQueue |= fraction >= MIN_QUEUE_FRACTION;
  }

  /** Ends a round, in which the busier workers have had {@code load}. */
  void advanceTime(double elapsedSeconds, double load, double noiseLimit) {
    windowSeconds += elapsedSeconds;
    secondsSinceLateWindow += elapsedSeconds;
    if (windowSeconds < WINDOW_SECONDS) {
      return;
    }
    double targetLoad = computeTargetLoad(noiseLimit);
    // Workers far from the target do not show whether it holds.
    boolean isNearTarget =
        Math.abs(startLoad - targetLoad + Tuning.LOAD_TOLERANCE) < 2 * Tuning.LOAD_TOLERANCE;
    double change = 0;
    if (isWindowLate()) {
      // The later windows of one overload only clear its backlog.
      boolean isFirst = secondsSinceLateWindow > 1.5 * WINDOW_SECONDS;
      change = isNearTarget && isFirst ? -FALL_PER_WINDOW : 0;
      secondsSinceLateWindow = 0;
    } else if (!hasQueue
        && slowWeight < LATE_FRACTION * totalWeight
        && secondsSinceLateWindow > Tuning.SCALE_IN_RETRY_SECONDS / 2) {
      change = isNearTarget || correction < 0 ? RISE_PER_WINDOW : 0;
    }
    correction =
        Math.clamp(
            correction + change,
            Tuning.MIN_TARGET_LOAD - noiseLimit,
            Tuning.MAX_TARGET_LOAD - noiseLimit);
    startLoad = load;
    windowSeconds = 0;
    totalWeight = 0;
    slowWeight = 0;
    lateWeight = 0;
    hasQueue = false;
  }

  private boolean isWindowLate() {
    return hasQueue && lateWeight > LATE_FRACTION * totalWeight;
  }
}
