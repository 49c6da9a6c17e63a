package dev.ebb.coordinator;

import dev.ebb.planner.ScalingPolicy;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The operator's limits on scaling. Equal bounds fix the worker count.
 *
 * @param latencyLimit the limit on the end-to-end p99 latency
 */
public record CoordinatorConfig(int minWorkers, int maxWorkers, Duration latencyLimit) {
  public CoordinatorConfig {
    var _ = new ScalingPolicy(minWorkers, maxWorkers, latencyLimit, Duration.ZERO); // Validates.
  }

  ScalingPolicy createPolicy(@Nullable Integer fixedWorkerCount, Duration provisioningDelay) {
    return fixedWorkerCount == null
        ? new ScalingPolicy(minWorkers, maxWorkers, latencyLimit, provisioningDelay)
        : new ScalingPolicy(fixedWorkerCount, fixedWorkerCount, latencyLimit, provisioningDelay);
  }
}
