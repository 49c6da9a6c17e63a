package dev.ebb.benchmarks.baselines;

import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.TaskId;
import java.util.List;
import java.util.Optional;
import java.util.function.ToDoubleFunction;

/** Predicts loads near the present placement, from each worker's measured speed and overhead. */
final class LoadPredictor {
  /** The part of the load outside execution that is assumed to move with a task. */
  private static final double MOVABLE_OVERHEAD_FRACTION = 0.5;

  /** Keeps a passing burst of compilation or uploads from emptying a worker. */
  private static final double MAX_BASE_DEVIATION = 0.15;

  /** Spreads the tasks that have no traffic. */
  private static final double MIN_TASK_LOAD = 1e-4;

  private final Measurements measurements;
  private final double executionFactor;
  private final double[] speeds;
  private final double[] baseLoads;

  LoadPredictor(Measurements measurements, List<NodeId> workers) {
    this.measurements = measurements;
    List<Optional<Measurements.WorkerAverages>> averages =
        workers.stream().map(measurements::findWorker).toList();
    double load = computeMean(averages, Measurements.WorkerAverages::load);
    double executionLoad = computeMean(averages, Measurements.WorkerAverages::executionLoad);
    executionFactor =
        executionLoad > 0 ? 1 + MOVABLE_OVERHEAD_FRACTION * (load / executionLoad - 1) : 1;
    var typical = new Measurements.WorkerAverages(load, executionLoad, executionLoad);
    speeds = averages.stream().mapToDouble(worker -> worker.orElse(typical).getSpeed()).toArray();
    double meanBase = load - executionFactor * executionLoad;
    baseLoads =
        averages.stream()
            .map(worker -> worker.orElse(typical))
            .mapToDouble(worker -> worker.load() - executionFactor * worker.executionLoad())
            .map(
                base ->
                    Math.clamp(base, meanBase - MAX_BASE_DEVIATION, meanBase + MAX_BASE_DEVIATION))
            .toArray();
  }

  /** Returns the load of {@code task} on a worker of speed 1. */
  double getTaskLoad(TaskId task) {
    return executionFactor * measurements.getStandardLoad(task) + MIN_TASK_LOAD;
  }

  double getSpeed(int workerIndex) {
    return speeds[workerIndex];
  }

  double getBaseLoad(int workerIndex) {
    return baseLoads[workerIndex];
  }

  private static double computeMean(
      List<Optional<Measurements.WorkerAverages>> averages,
      ToDoubleFunction<Measurements.WorkerAverages> value) {
    return averages.stream().flatMap(Optional::stream).mapToDouble(value).average().orElse(0);
  }
}
