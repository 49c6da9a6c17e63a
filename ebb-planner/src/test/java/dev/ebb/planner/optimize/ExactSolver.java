package dev.ebb.planner.optimize;

import dev.ebb.planner.Tuning;
import dev.ebb.planner.Usage;
import dev.ebb.planner.model.Bin;
import dev.ebb.planner.model.Placement;
import dev.ebb.planner.model.TaskProfile;
import java.util.Comparator;
import java.util.List;

/** Tries every partition of the tasks among equal workers, so it suits about a dozen tasks. */
final class ExactSolver {
  private final Placement placement;
  private final List<TaskProfile> largestFirst;
  private final double loadLimit;

  ExactSolver(Placement emptyPlacement) {
    placement = emptyPlacement;
    loadLimit = placement.getModel().getTargetLoad();
    largestFirst =
        placement.getTasks().stream()
            .sorted(Comparator.comparingDouble(placement.getModel()::computeWork).reversed())
            .toList();
  }

  /** Returns whether some partition keeps every worker within the targets of load and disk use. */
  boolean hasSolution() {
    return canAssignFrom(0);
  }

  private boolean canAssignFrom(int taskIndex) {
    if (taskIndex == largestFirst.size()) {
      return placement.predictPeakLoad() <= loadLimit;
    }
    TaskProfile task = largestFirst.get(taskIndex);
    for (Bin bin : placement.getBins()) {
      placement.assignTask(task, bin);
      boolean isSolved =
          bin.getDiskUse() <= Tuning.TARGET_STORAGE_USE
              && computeLowerBound(bin) <= loadLimit
              && canAssignFrom(taskIndex + 1);
      placement.unassignTask(task);
      // The other empty workers are the same.
      if (isSolved || bin.isEmpty()) {
        return isSolved;
      }
    }
    return false;
  }

  /** Leaves out handoffs, which a later task can make cheaper. */
  private double computeLowerBound(Bin bin) {
    Usage usage = placement.predictUsage(bin);
    return placement
        .getModel()
        .getCosts()
        .computeLoad(new Usage(usage.executionNanos(), 0, 0, 0, usage.messageCount(), false, 0));
  }
}
