package dev.ebb.benchmarks.baselines;

import dev.ebb.cluster.NodeId;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Sizes the whole graph at once from true rates, as DS2 does. A chain's true rate is its records
 * per second of execution, so its parallelism is its execution load at the offered rate.
 */
record TrueRateRule(Measurements measurements, double offeredRate) implements CountRule {
  /** The default of Flink's autoscaler, which implements DS2. */
  private static final double TARGET_UTILIZATION = 0.7;

  @Override
  public int computeCount(List<NodeId> workers, int maxCount) {
    double executionLoad =
        IntStream.range(0, measurements.getChainCount())
            .mapToDouble(measurements::getExecutionLoad)
            .sum();
    return (int)
        Math.ceil(
            executionLoad * measurements.getProjectionFactor(offeredRate) / TARGET_UTILIZATION);
  }
}
