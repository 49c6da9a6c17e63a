package dev.ebb.benchmarks.baselines;

import dev.ebb.cluster.NodeId;
import java.util.List;

/**
 * Scales in proportion to the mean CPU use, as the horizontal pod autoscaler of Kubernetes does.
 */
record CpuThresholdRule(Measurements measurements) implements CountRule {
  private static final double TARGET_LOAD = 0.7;
  private static final double TOLERANCE = 0.1;

  @Override
  public int computeCount(List<NodeId> workers, int maxCount) {
    double meanLoad =
        workers.stream()
            .flatMap(worker -> measurements.findWorker(worker).stream())
            .mapToDouble(Measurements.WorkerAverages::load)
            .average()
            .orElse(TARGET_LOAD);
    double ratio = meanLoad / TARGET_LOAD;
    return Math.abs(ratio - 1) <= TOLERANCE
        ? workers.size()
        : (int) Math.ceil(ratio * workers.size());
  }
}
