package dev.ebb.benchmarks.baselines;

import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.TaskId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Fills one worker after the other with the tasks in pipeline order, each to the same predicted
 * load. A worker then holds few chains, and has few peers.
 */
final class StagedPlacement implements PlacementStrategy {
  private final Measurements measurements;

  StagedPlacement(Measurements measurements) {
    this.measurements = measurements;
  }

  @Override
  public Map<TaskId, NodeId> placeTasks(List<NodeId> workers, Map<TaskId, NodeId> owners) {
    var predictor = new LoadPredictor(measurements, workers);
    List<TaskId> tasks = measurements.getDeployment().listTasks();
    double totalLoad = tasks.stream().mapToDouble(predictor::getTaskLoad).sum();
    double totalSpeed = 0;
    for (int index = 0; index < workers.size(); index++) {
      totalLoad += predictor.getBaseLoad(index) * predictor.getSpeed(index);
      totalSpeed += predictor.getSpeed(index);
    }
    double level = totalLoad / totalSpeed;

    var placement = new HashMap<TaskId, NodeId>();
    int index = -1;
    double capacity = 0;
    for (TaskId task : tasks) {
      double load = predictor.getTaskLoad(task);
      while (capacity < load / 2 && index + 1 < workers.size()) {
        index++;
        capacity += (level - predictor.getBaseLoad(index)) * predictor.getSpeed(index);
      }
      capacity -= load;
      placement.put(task, workers.get(index));
    }
    return placement;
  }
}
