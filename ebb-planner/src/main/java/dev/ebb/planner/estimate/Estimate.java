package dev.ebb.planner.estimate;

import dev.ebb.cluster.NodeId;
import dev.ebb.planner.Numerics;
import dev.ebb.planner.Tuning;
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
 * @param demand null just after a task has lost its owner, or while an owner's report is missing
 * @param noise how much loads vary from second to second: 0 as on dedicated cores, up to 1 as on
 *     shared VMs
 */
public record Estimate(
    Placement placement,
    Map<NodeId, Measurement> measurements,
    @Nullable Demand demand,
    double noise) {
  /** One report, in the terms of the cost model. */
  public record Measurement(double load, double compilerLoad, Usage usage) {}

  /**
   * Returns whether {@code node} has reported no tasks. During a warm-up, its reports are empty.
   */
  public boolean isWarmingUp(NodeId node) {
    Measurement measurement = measurements.get(node);
    return measurement == null ? !measurements.isEmpty() : measurement.usage().taskCount() == 0;
  }

  /**
   * Returns the load of the compiler on {@code bin}, which the model omits, if it gets a task now.
   */
  public double predictCompilerLoad(Bin bin) {
    NodeId node = Objects.requireNonNull(bin.getMachine().node());
    Measurement measurement = measurements.get(node);
    if (isWarmingUp(node)) {
      return Tuning.COLD_COMPILER_LOAD / bin.getMachine().speed();
    }
    return measurement == null ? 0 : measurement.compilerLoad();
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
