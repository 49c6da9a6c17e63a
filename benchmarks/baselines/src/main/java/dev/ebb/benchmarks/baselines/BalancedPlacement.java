package dev.ebb.benchmarks.baselines;

import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.TaskId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;

/** Lowers the highest predicted load by moves and swaps of groups of tasks that stay together. */
final class BalancedPlacement implements PlacementStrategy {
  private static final double MIN_GAIN = 0.005;

  private static final class Group {
    final List<TaskId> tasks = new ArrayList<>();
    double load;
    int workerIndex = -1;
  }

  private final Measurements measurements;
  private final Function<TaskId, Object> groupKey;

  BalancedPlacement(Measurements measurements, Function<TaskId, Object> groupKey) {
    this.measurements = measurements;
    this.groupKey = groupKey;
  }

  @Override
  public Map<TaskId, NodeId> placeTasks(List<NodeId> workers, Map<TaskId, NodeId> owners) {
    var predictor = new LoadPredictor(measurements, workers);
    var groups = new LinkedHashMap<Object, Group>();
    for (TaskId task : measurements.getDeployment().listTasks()) {
      Group group = groups.computeIfAbsent(groupKey.apply(task), _ -> new Group());
      group.tasks.add(task);
      group.load += predictor.getTaskLoad(task);
    }
    var search = new LocalSearch(predictor, workers.size(), groups.values());
    for (Group group : search.groups) {
      NodeId owner = owners.get(group.tasks.getFirst());
      if (owner != null && workers.contains(owner)) {
        search.moveGroup(group, workers.indexOf(owner));
      }
    }
    search.balanceLoads();
    var placement = new HashMap<TaskId, NodeId>();
    search.groups.forEach(
        group -> group.tasks.forEach(task -> placement.put(task, workers.get(group.workerIndex))));
    return placement;
  }

  private static final class LocalSearch {
    final List<Group> groups;
    private final LoadPredictor predictor;
    private final double[] loads;

    LocalSearch(LoadPredictor predictor, int workerCount, Collection<Group> groups) {
      this.predictor = predictor;
      this.loads = IntStream.range(0, workerCount).mapToDouble(predictor::getBaseLoad).toArray();
      this.groups =
          groups.stream().sorted(Comparator.comparingDouble(group -> -group.load)).toList();
    }

    void balanceLoads() {
      for (Group group : groups) {
        if (group.workerIndex < 0) {
          moveGroup(group, findLowest(index -> predictLoad(index, group.load)));
        }
      }
      while (relieveWorker(findLowest(index -> -loads[index]))) {
        // Every step lowers one of the highest loads, so this terminates.
      }
    }

    void moveGroup(Group group, int target) {
      if (group.workerIndex >= 0) {
        loads[group.workerIndex] = predictLoad(group.workerIndex, -group.load);
      }
      loads[target] = predictLoad(target, group.load);
      group.workerIndex = target;
    }

    /**
     * Makes the first move that gains, or else the first swap. Returns false if there is neither.
     */
    private boolean relieveWorker(int source) {
      List<Group> sourceGroups =
          groups.stream().filter(group -> group.workerIndex == source).toList();
      for (Group group : sourceGroups) {
        int target = findLowest(index -> predictLoad(index, group.load));
        if (lowersPeak(source, target, group.load)) {
          moveGroup(group, target);
          return true;
        }
      }
      for (Group group : sourceGroups) {
        for (Group other : groups) {
          if (lowersPeak(source, other.workerIndex, group.load - other.load)) {
            moveGroup(group, other.workerIndex);
            moveGroup(other, source);
            return true;
          }
        }
      }
      return false;
    }

    private boolean lowersPeak(int source, int target, double load) {
      return Math.max(predictLoad(source, -load), predictLoad(target, load))
          < loads[source] - MIN_GAIN;
    }

    private double predictLoad(int workerIndex, double addedLoad) {
      return loads[workerIndex] + addedLoad / predictor.getSpeed(workerIndex);
    }

    private int findLowest(IntToDoubleFunction value) {
      return IntStream.range(0, loads.length)
          .boxed()
          .min(Comparator.comparingDouble(value::applyAsDouble))
          .orElseThrow();
    }
  }
}
