package dev.ebb.planner;

import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.TaskId;
import java.util.List;
import java.util.Map;

/**
 * The cluster at the time of planning.
 *
 * @param workers the active and the draining workers
 * @param startingWorkerCount the workers that were requested and have not joined yet
 * @param placement the owner of each task that has a live one
 * @param migrations the target of each migration in progress
 * @param standbys the worker of each ready task standby
 * @param recordedCosts the latest {@link CostModel#toUnitCosts} of any leader, or an empty map
 */
public record ClusterSnapshot(
    List<WorkerSlot> workers,
    int startingWorkerCount,
    Map<TaskId, NodeId> placement,
    Map<TaskId, NodeId> migrations,
    Map<TaskId, NodeId> standbys,
    RateHistory rateHistory,
    Map<String, Double> recordedCosts) {
  /** Describes a cluster that has no history and no migrations. */
  public ClusterSnapshot(
      List<WorkerSlot> workers, int startingWorkerCount, Map<TaskId, NodeId> placement) {
    this(workers, startingWorkerCount, placement, Map.of(), Map.of(), RateHistory.EMPTY, Map.of());
  }

  public List<WorkerSlot> listActiveWorkers() {
    return workers.stream().filter(worker -> !worker.isDraining()).toList();
  }
}
