package dev.ebb.planner;

import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.control.WorkerReport;
import java.util.Optional;

/**
 * Chooses the worker count and the placement of tasks from the workers' reports. The leader of the
 * coordinators creates one for its term, and makes one call at a time.
 */
public interface Planner {
  /** Records the {@code report} from {@code worker}, whose tasks are those of the deployment. */
  void observe(NodeId worker, long nowNanos, WorkerReport report);

  /** Returns the plan for {@code snapshot}. It is called once a second, or more often. */
  Plan plan(long nowNanos, ClusterSnapshot snapshot, ScalingPolicy policy);

  /** Returns what the ingress rate {@code rate} would need, or nothing if costs are unknown. */
  default Optional<CapacityEstimate> estimateCapacity(double rate) {
    return Optional.empty();
  }
}
