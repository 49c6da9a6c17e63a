package dev.ebb.coordinator;

import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.TaskId;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Spreads the tasks of a failed worker. A worker replays its share on one core, so the failover
 * takes as long as the largest share, even if the plan gives that worker room for all of them.
 */
final class FailoverSpread {
  private record Share(int chain, NodeId worker) {}

  private final List<NodeId> workers;
  private final Map<Share, Integer> shareSizes = new HashMap<>();
  private final Map<NodeId, Integer> taskCounts = new HashMap<>();

  FailoverSpread(List<NodeId> workers) {
    this.workers = workers;
  }

  /**
   * Returns the worker that would finish its share of the chain first. A tie goes to the one with
   * the fewest tasks to recover, then to {@code planned}, and then to the first.
   */
  NodeId chooseWorker(TaskId task, NodeId planned) {
    NodeId worker =
        workers.stream()
            .min(
                Comparator.<NodeId>comparingInt(
                        node -> shareSizes.getOrDefault(new Share(task.chain(), node), 0))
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
}
