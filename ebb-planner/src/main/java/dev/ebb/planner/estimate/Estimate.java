package dev.ebb.planner.estimate;

import dev.ebb.cluster.NodeId;
import dev.ebb.planner.Numerics;
import dev.ebb.planner.Usage;
import dev.ebb.planner.model.Bin;
import dev.ebb.planner.model.Machine;
import dev.ebb.planner.model.Placement;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Everything that the reports say about the cluster.
 *
 * @param placement the running workers, with each task at its location, at the present rate
 * @param measurements the latest of each worker that has reported
 * @param demand null while a task has no owner, or an owner's report is missing
 */
public record Estimate(
    Placement placement, Map<NodeId, Measurement> measurements, @Nullable Demand demand) {
  /** One report, in the terms of the cost model. */
  public record Measurement(double load, Usage usage) {}

  /** Returns whether {@code node} reports no tasks, as a new one does until its warm-up ends. */
  public boolean isWarmingUp(NodeId node) {
    Measurement measurement = measurements.get(node);
    return measurement != null && measurement.usage().taskCount() == 0;
  }

  /**
   * Returns the factor, at least 1, by which the latest load of {@code bin} exceeded the model's.
   */
  public double computeSlowdown(Bin bin) {
    Machine machine = bin.getMachine();
    Measurement measurement = measurements.get(Objects.requireNonNull(machine.node()));
    if (measurement == null || measurement.usage().taskCount() == 0) {
      return 1;
    }
    double load =
        placement.getModel().getCosts().computeLoad(measurement.usage()) / machine.speed();
    return Math.max(1, Numerics.divideOrZero(measurement.load(), load + machine.residualLoad()));
  }
}
