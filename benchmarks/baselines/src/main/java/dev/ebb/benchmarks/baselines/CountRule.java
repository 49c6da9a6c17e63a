package dev.ebb.benchmarks.baselines;

import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.control.WorkerReport;
import java.util.List;

/** Chooses a worker count. */
interface CountRule {
  CountRule FIXED = (workers, _) -> workers.size();

  /** Returns the count that the measurements call for, given the present {@code workers}. */
  int computeCount(List<NodeId> workers, int maxCount);

  default void observe(NodeId worker, WorkerReport report) {}
}
