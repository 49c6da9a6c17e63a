package dev.ebb.benchmarks.baselines;

import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.metadata.Deployment;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Gives every worker the same number of shards of every chain. */
record EvenPlacement(Deployment deployment) implements PlacementStrategy {
  @Override
  public Map<TaskId, NodeId> placeTasks(List<NodeId> workers, Map<TaskId, NodeId> owners) {
    double[] fractions = new double[deployment.chains().size()];
    Arrays.fill(fractions, 1.0 / workers.size());
    var shares = new TreeMap<NodeId, double[]>();
    workers.forEach(worker -> shares.put(worker, fractions));
    return ShareRounding.placeShards(deployment, shares, owners);
  }
}
