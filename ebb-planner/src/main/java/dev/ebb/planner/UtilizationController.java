package dev.ebb.planner;

import java.time.Duration;

/** Adapts the load that workers are packed to, so that the measured p99 stays under its limit. */
final class UtilizationController {
  private static final double INITIAL_TARGET = 0.7;
  private static final double MIN_TARGET = 0.5;
  private static final double MAX_TARGET = 0.85;
  private static final double DECREASE_PER_SECOND = 0.01;
  private static final double INCREASE_PER_SECOND = 0.001;
  private static final double HIGH_LATENCY_FRACTION = 0.85;
  private static final double LOW_LATENCY_FRACTION = 0.7;

  /** Latency at a load further below the target than this says nothing about the target. */
  private static final double RELEVANT_LOAD_RANGE = 0.2;

  private double target = INITIAL_TARGET;

  double getTarget() {
    return target;
  }

  /** Adjusts the target by a {@code sample} from a cluster that is not changing or catching up. */
  void updateTarget(ClusterSample sample, Duration latencyLimit, double elapsedSeconds) {
    double latencyFraction =
        sample.latencyP99Ms() / LatencyBudget.computeWorkerLimitMs(latencyLimit);
    boolean isNearTarget = sample.peakLoad() > target - RELEVANT_LOAD_RANGE;
    if (latencyFraction > HIGH_LATENCY_FRACTION && isNearTarget) {
      target -= DECREASE_PER_SECOND * elapsedSeconds;
    } else if (latencyFraction < LOW_LATENCY_FRACTION
        && (isNearTarget || target < INITIAL_TARGET)) {
      target += INCREASE_PER_SECOND * elapsedSeconds;
    }
    target = Math.clamp(target, MIN_TARGET, MAX_TARGET);
  }
}
