package dev.ebb.coordinator;

import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.TaskId;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToIntFunction;

/**
 * Spreads the tasks of a failed worker. A worker replays its share on one core, so the failover
 * takes as long as the largest share, even if the plan gives that worker room for all of them.
 */
final class FailoverSpread {
  private record Share(int chain, NodeId worker) {}

  private final List<NodeId> workers;
  private final Map<Integer, Integer> chainSizes = new HashMap<>();
  private final Map<Share, Integer> shareSizes = new HashMap<>();
  private final Map<NodeId, Integer> totalSizes = new HashMap<>();

  FailoverSpread(List<TaskId> tasks, List<NodeId> workers) {
    this.workers = workers;
    tasks.forEach(task -> chainSizes.merge(task.chain(), 1, Integer::sum));
  }

  /** Returns {@code planned}, unless it already has its even share of the task's chain. */
  NodeId chooseWorker(TaskId task, NodeId planned) {
    int limit = Math.ceilDiv(chainSizes.getOrDefault(task.chain(), 0), Math.max(1, workers.size()));
    ToIntFunction<NodeId> shareSize =
        node -> shareSizes.getOrDefault(new Share(task.chain(), node), 0);
    NodeId worker =
        shareSize.applyAsInt(planned) < limit
            ? planned
            : workers.stream()
                .min(
                    Comparator.comparingInt(shareSize)
                        .thenComparingInt(node -> totalSizes.getOrDefault(node, 0)))
                .orElse(planned);
    shareSizes.merge(new Share(task.chain(), worker), 1, Integer::sum);
    totalSizes.merge(worker, 1, Integer::sum);
    return worker;
  }
}
