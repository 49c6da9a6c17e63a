package dev.ebb.planner;

import java.time.Duration;

/**
 * The operator's limits. Equal bounds fix the worker count.
 *
 * @param latencyLimit the limit on the end-to-end p99 latency
 * @param provisioningDelay the time from requesting a worker to its start
 */
public record ScalingPolicy(
    int minWorkers, int maxWorkers, Duration latencyLimit, Duration provisioningDelay) {
  public ScalingPolicy {
    if (minWorkers < 1 || maxWorkers < minWorkers) {
      throw new IllegalArgumentException(
          "Expected 1 <= minWorkers <= maxWorkers, but got minWorkers=%d and maxWorkers=%d"
              .formatted(minWorkers, maxWorkers));
    }
    if (!latencyLimit.isPositive()) {
      throw new IllegalArgumentException("latencyLimit must be positive, but is " + latencyLimit);
    }
    if (provisioningDelay.isNegative()) {
      throw new IllegalArgumentException(
          "provisioningDelay must not be negative, but is " + provisioningDelay);
    }
  }
}
