package dev.ebb.planner.estimate;

import dev.ebb.cluster.NodeId;
import dev.ebb.planner.Numerics;
import dev.ebb.planner.Tuning;
import dev.ebb.planner.Usage;
import dev.ebb.planner.model.Placement;
import java.util.Collection;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Everything that the reports say about the cluster.
 *
 * @param placement the running workers, with each task at its location, at the present rate
 * @param measurements the latest of each worker that has reported
 * @param demand null just after a task has lost its owner, or while an owner's report is missing
 */
public record Estimate(
    Placement placement, Map<NodeId, Measurement> measurements, @Nullable Demand demand) {
  /** One report, in the terms of the cost model. */
  public record Measurement(double load, double compilerLoad, boolean isSaturated, Usage usage) {}

  /** Returns whether most workers compile so much that the measured costs will still fall. */
  public boolean isCompiling() {
    return isCompiling(measurements.values());
  }

  static boolean isCompiling(Collection<Measurement> measurements) {
    return Numerics.computeMedian(measurements.stream().mapToDouble(Measurement::compilerLoad))
        > 2 * Tuning.LOAD_TOLERANCE;
  }

  /** Returns the latest load of the median worker with tasks. */
  public double computeMedianLoad() {
    return Numerics.computeMedian(
        measurements.values().stream()
            .filter(each -> each.usage.taskCount() > 0)
            .mapToDouble(Measurement::load));
  }

  /** Returns the fraction of the workers with tasks that were saturated in the last second. */
  public double computeSaturatedFraction() {
    return measurements.values().stream()
        .filter(each -> each.usage.taskCount() > 0)
        .mapToInt(each -> each.isSaturated ? 1 : 0)
        .average()
        .orElse(0);
  }

  /** Returns the cores of speed 1 that all tasks have used for execution in the last second. */
  public double sumExecution() {
    return measurements.values().stream().mapToDouble(each -> each.usage.executionNanos()).sum()
        / Numerics.NANOS_PER_SECOND;
  }
}
