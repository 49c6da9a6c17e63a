package dev.ebb.planner;

import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.control.WorkerReport;
import dev.ebb.cluster.metadata.Deployment;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Chooses the worker count and the placement of tasks from the workers' reports. */
public final class Planner {
  private final Deployment deployment;

  public Planner(Deployment deployment) {
    this.deployment = deployment;
  }

  /** Records the report that {@code worker} sent at about {@code nowNanos}. */
  public void observe(NodeId worker, long nowNanos, WorkerReport report) {}

  /** Returns the plan for {@code snapshot}. */
  public Plan plan(long nowNanos, ClusterSnapshot snapshot, ScalingPolicy policy) {
    List<NodeId> nodes =
        snapshot.workers().stream()
            .filter(slot -> !slot.isDraining())
            .map(WorkerSlot::node)
            .toList();
    var placement = new TreeMap<TaskId, NodeId>();
    if (!nodes.isEmpty()) {
      for (TaskId task : deployment.listTasks()) {
        NodeId owner = snapshot.placement().get(task);
        boolean canStay = owner != null && nodes.contains(owner);
        placement.put(task, canStay ? owner : nodes.get(task.shard() % nodes.size()));
      }
    }
    return new Plan(
        Math.clamp(nodes.size(), policy.minWorkers(), policy.maxWorkers()),
        placement,
        List.of(),
        Duration.ofMillis(10),
        "no reports yet",
        new CostModel(List.of(), 0, 0, 0, 0, 0),
        Map.of());
  }
}
