package dev.ebb.planner;

import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.TaskId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** A mutable assignment of tasks to real workers, with the loads that the model predicts for it. */
final class Placement {
  private final LoadModel model;
  private final SortedMap<NodeId, Bin> binsByNode = new TreeMap<>();
  private final List<Bin> bins;
  private final int[] hostCounts;

  /** Creates a placement without tasks. */
  Placement(LoadModel model, Map<NodeId, Bin.Capacity> capacities) {
    this.model = model;
    hostCounts = new int[model.getChainCount()];
    capacities.forEach(
        (node, capacity) -> binsByNode.put(node, new Bin(capacity, hostCounts.length)));
    bins = List.copyOf(binsByNode.values());
  }

  Placement createCopy() {
    var capacities = new HashMap<NodeId, Bin.Capacity>();
    binsByNode.forEach((node, bin) -> capacities.put(node, bin.getCapacity()));
    var copy = new Placement(model, capacities);
    for (int index = 0; index < bins.size(); index++) {
      for (TaskProfile task : bins.get(index).getTasks()) {
        copy.addTask(copy.bins.get(index), task);
      }
    }
    return copy;
  }

  /** Adds the {@code tasks} whose owner is one of the workers, and returns the others. */
  List<TaskProfile> addOwnedTasks(List<TaskProfile> tasks, Map<TaskId, NodeId> owners) {
    var unplaced = new ArrayList<TaskProfile>();
    for (TaskProfile task : tasks) {
      NodeId owner = owners.get(task.id());
      Bin bin = owner == null ? null : binsByNode.get(owner);
      if (bin == null) {
        unplaced.add(task);
      } else {
        addTask(bin, task);
      }
    }
    return unplaced;
  }

  void addTask(Bin bin, TaskProfile task) {
    hostCounts[task.getChain()] += bin.hostsChain(task.getChain()) ? 0 : 1;
    bin.addTask(task);
  }

  void removeTask(Bin bin, TaskProfile task) {
    bin.removeTask(task);
    hostCounts[task.getChain()] -= bin.hostsChain(task.getChain()) ? 0 : 1;
  }

  LoadModel getModel() {
    return model;
  }

  /** Returns the bins in the order of their node ids. */
  List<Bin> getBins() {
    return bins;
  }

  double predictLoad(Bin bin) {
    return model.predictLoad(bin, hostCounts, bins.size());
  }

  double predictLoadWith(Bin bin, TaskProfile task) {
    return bin.evaluateChange(task, 1, this::predictLoad);
  }

  double predictLoadWithout(Bin bin, TaskProfile task) {
    return bin.evaluateChange(task, -1, this::predictLoad);
  }

  double predictPeakLoad() {
    return bins.stream().mapToDouble(this::predictLoad).max().orElse(0);
  }

  SortedMap<NodeId, Double> predictLoads() {
    var loads = new TreeMap<NodeId, Double>();
    binsByNode.forEach((node, bin) -> loads.put(node, predictLoad(bin)));
    return loads;
  }

  SortedMap<TaskId, NodeId> getOwners() {
    var owners = new TreeMap<TaskId, NodeId>();
    binsByNode.forEach((node, bin) -> bin.getTasks().forEach(task -> owners.put(task.id(), node)));
    return owners;
  }
}
