package dev.ebb.coordinator;

import dev.ebb.cluster.control.Prices;
import dev.ebb.planner.ScalingPolicy;
import dev.ebb.planner.control.PlannerFactory;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The operator's limits on scaling. Equal bounds fix the worker count.
 *
 * @param latencyLimit the limit on the end-to-end p99 latency
 * @param keepsStandbys whether tasks have standbys, also while they are not migrating
 */
public record CoordinatorConfig(
    int minWorkers,
    int maxWorkers,
    Duration latencyLimit,
    boolean keepsStandbys,
    Prices prices,
    PlannerFactory plannerFactory) {
  /** Creates a configuration with standbys and {@link PlannerFactory#loadConfigured}. */
  public CoordinatorConfig(int minWorkers, int maxWorkers, Duration latencyLimit) {
    this(
        minWorkers,
        maxWorkers,
        latencyLimit,
        /* keepsStandbys= */ true,
        Prices.DEFAULT,
        PlannerFactory.loadConfigured());
  }

  public CoordinatorConfig {
    var _ = new ScalingPolicy(minWorkers, maxWorkers, latencyLimit, Duration.ZERO); // Validates.
  }

  public CoordinatorConfig withStandbys(boolean isEnabled) {
    return new CoordinatorConfig(
        minWorkers, maxWorkers, latencyLimit, isEnabled, prices, plannerFactory);
  }

  public CoordinatorConfig withPrices(Prices newPrices) {
    return new CoordinatorConfig(
        minWorkers, maxWorkers, latencyLimit, keepsStandbys, newPrices, plannerFactory);
  }

  /** Returns the operator's limits, raised to {@code requiredWorkerCount} where they are lower. */
  ScalingPolicy createPolicy(
      @Nullable Integer fixedWorkerCount, int requiredWorkerCount, Duration provisioningDelay) {
    return new ScalingPolicy(
        Math.max(requiredWorkerCount, Objects.requireNonNullElse(fixedWorkerCount, minWorkers)),
        Math.max(requiredWorkerCount, Objects.requireNonNullElse(fixedWorkerCount, maxWorkers)),
        latencyLimit,
        provisioningDelay);
  }
}
