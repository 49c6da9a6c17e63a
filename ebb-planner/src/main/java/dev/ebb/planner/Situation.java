package dev.ebb.planner;

import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.TaskId;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/**
 * What the count and the placement are decided from.
 *
 * @param owners the tasks' owners, once the moves of earlier plans are done
 */
record Situation(
    ClusterStatistics statistics,
    WorkerPool pool,
    List<TaskProfile> tasks,
    Map<TaskId, NodeId> owners,
    LoadLimits limits,
    Duration flushInterval) {
  /** Returns the model for {@code ingressRate} on about {@code workerCount} workers. */
  LoadModel createModel(double ingressRate, int workerCount) {
    return statistics.createModel(ingressRate, flushInterval, workerCount);
  }
}
