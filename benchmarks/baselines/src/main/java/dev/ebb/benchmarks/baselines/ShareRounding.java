package dev.ebb.benchmarks.baselines;

import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.metadata.Deployment;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;

/** Turns each worker's share of each chain into whole shards, and moves as few as that allows. */
final class ShareRounding {
  private ShareRounding() {}

  /** Takes for each worker its fraction of every chain. Each chain's fractions sum to 1. */
  static Map<TaskId, NodeId> placeShards(
      Deployment deployment, SortedMap<NodeId, double[]> shares, Map<TaskId, NodeId> owners) {
    var placement = new HashMap<TaskId, NodeId>();
    // Rounding errors carry over, so that no worker gets the extra shard of every chain.
    var deficits = new HashMap<NodeId, Double>();
    for (int chain = 0; chain < deployment.chains().size(); chain++) {
      int shardCount = deployment.chains().get(chain).shardCount();
      List<NodeId> slots = allotSlots(shares, chain, shardCount, deficits);
      var movedTasks = new ArrayList<TaskId>();
      for (int shard = 0; shard < shardCount; shard++) {
        var task = new TaskId(chain, shard);
        NodeId owner = owners.get(task);
        if (owner != null && slots.remove(owner)) {
          placement.put(task, owner);
        } else {
          movedTasks.add(task);
        }
      }
      movedTasks.forEach(task -> placement.put(task, slots.removeLast()));
    }
    return placement;
  }

  /** Returns a list that has each worker once for every shard that it gets. */
  private static List<NodeId> allotSlots(
      SortedMap<NodeId, double[]> shares, int chain, int shardCount, Map<NodeId, Double> deficits) {
    var candidates = new ArrayList<NodeId>();
    shares.forEach(
        (worker, fractions) -> {
          if (fractions[chain] > 0) {
            candidates.add(worker);
            deficits.merge(worker, fractions[chain] * shardCount, Double::sum);
          }
        });
    var slots = new ArrayList<NodeId>();
    while (slots.size() < shardCount) {
      NodeId worker =
          Collections.max(
              candidates, Comparator.comparing(node -> deficits.getOrDefault(node, 0.0)));
      deficits.merge(worker, -1.0, Double::sum);
      slots.add(worker);
    }
    return slots;
  }
}
