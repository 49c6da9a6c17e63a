package dev.ebb.planner.estimate;

import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.TaskId;
import dev.ebb.planner.Numerics;
import dev.ebb.planner.Tuning;
import dev.ebb.planner.UrgentMove;
import dev.ebb.planner.model.Bin;
import dev.ebb.planner.model.Placement;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Keeps the planner from undoing an {@link UrgentMove}. The move shows that its source has no more
 * room than its target, which their means show only a minute later. So the difference counts as
 * load of the source instead of the target, and fades as fast as those means learn.
 */
final class ReliefCorrections {
  private final Map<NodeId, Double> loads = new HashMap<>();

  /** {@code placement} has the tasks at their new locations, and the corrections so far. */
  void addMoves(List<UrgentMove> moves, Placement placement) {
    Map<NodeId, Double> changes = new HashMap<>();
    for (UrgentMove move : moves) {
      Bin source = placement.findBin(move.source());
      Bin target = placement.findBin(move.target());
      if (source != null && target != null) {
        double gap =
            placement.predictPlanningLoad(target)
                + changes.getOrDefault(move.target(), 0.0)
                - placement.predictPlanningLoad(source)
                - changes.getOrDefault(move.source(), 0.0);
        // An imbalance that was there before the move is still the planner's to remove.
        double change =
            Math.clamp(
                gap / 2, 0, getWork(move.task(), target, placement) / source.getMachine().speed());
        changes.merge(move.source(), change, Double::sum);
        changes.merge(move.target(), -change, Double::sum);
      }
    }
    changes.forEach((node, change) -> loads.merge(node, change, Double::sum));
  }

  void advanceTime(double elapsedSeconds) {
    double decay = Numerics.computeDecay(elapsedSeconds, Tuning.HALF_LIFE_SECONDS);
    loads.replaceAll((_, load) -> decay * load);
    loads.values().removeIf(load -> Math.abs(load) < Tuning.LOAD_TOLERANCE / 10);
  }

  /** Forgets the correction of a worker whose means have been replaced by new measurements. */
  void clearLoad(NodeId node) {
    loads.remove(node);
  }

  double getLoad(NodeId node) {
    return loads.getOrDefault(node, 0.0);
  }

  private static double getWork(TaskId id, Bin bin, Placement placement) {
    return bin.listTasks().stream()
        .filter(task -> task.id().equals(id))
        .mapToDouble(placement.getModel()::computeWork)
        .sum();
  }
}
