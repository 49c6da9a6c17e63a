package dev.ebb.benchmarks.baselines;

import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.TaskId;
import java.util.List;
import java.util.Map;

/** Places every task on a given set of workers. */
interface PlacementStrategy {
  /**
   * Returns new owners. {@code owners} may lack tasks, and name nodes that are not in {@code
   * workers}.
   */
  Map<TaskId, NodeId> placeTasks(List<NodeId> workers, Map<TaskId, NodeId> owners);
}
