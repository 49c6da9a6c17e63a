package dev.ebb.coordinator;

import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.control.Route;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Spreads the tasks of a failed worker. A worker replays its share on one core, so the failover
 * takes as long as the largest share, even if the plan gives that worker room for all of them.
 */
final class FailoverSpread {
  /** A worker that runs no task of a chain has to compile it while it replays. */
  private static final int UNCOMPILED_COST = 5;

  private record Share(int chain, NodeId worker) {}

  private final List<NodeId> workers;
  private final Set<Share> compiledShares = new HashSet<>();
  private final Map<Share, Integer> shareSizes = new HashMap<>();
  private final Map<NodeId, Integer> taskCounts = new HashMap<>();

  FailoverSpread(List<NodeId> workers, List<Route> liveRoutes) {
    this.workers = workers;
    liveRoutes.forEach(
        route -> compiledShares.add(new Share(route.task().chain(), route.owner().node())));
  }

  /**
   * Returns the worker that would finish its share of the chain first. A tie goes to the one with
   * the fewest tasks to recover, then to {@code planned}, and then to the first.
   */
  NodeId chooseWorker(TaskId task, NodeId planned) {
    NodeId worker =
        workers.stream()
            .min(
                Comparator.<NodeId>comparingInt(node -> estimateCost(new Share(task.chain(), node)))
                    .thenComparing(node -> taskCounts.getOrDefault(node, 0))
                    .thenComparing(node -> !node.equals(planned)))
            .orElse(planned);
    addTask(task, worker);
    return worker;
  }

  /** Counts a task that {@code worker} has to recover. */
  void addTask(TaskId task, NodeId worker) {
    shareSizes.merge(new Share(task.chain(), worker), 1, Integer::sum);
    taskCounts.merge(worker, 1, Integer::sum);
  }

  private int estimateCost(Share share) {
    return shareSizes.getOrDefault(share, 0)
        + (compiledShares.contains(share) ? 1 : UNCOMPILED_COST);
  }
}
