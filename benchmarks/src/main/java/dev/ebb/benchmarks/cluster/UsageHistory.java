package dev.ebb.benchmarks.cluster;

import java.util.ArrayList;
import java.util.IntSummaryStatistics;
import java.util.List;

/** Samples of a cluster's resource use, from which the use in any interval follows. */
public final class UsageHistory {
  /**
   * The resources used in an interval.
   *
   * @param staticWorkerSeconds what {@code maxWorkers} would cost for the whole interval
   */
  public record Usage(
      double clusterCpuSeconds,
      double generatorCpuSeconds,
      int minWorkers,
      int maxWorkers,
      double workerSeconds,
      double staticWorkerSeconds) {}

  /** CPU times are cumulative. {@code workerCount} holds until the next sample. */
  record Sample(
      long millis, double clusterCpuSeconds, double generatorCpuSeconds, int workerCount) {}

  private final List<Sample> samples = new ArrayList<>();

  void addSample(Sample sample) {
    samples.add(sample);
  }

  /** Interpolates linearly between the samples that surround either end of the interval. */
  public Usage getUsage(long startMillis, long endMillis) {
    double clusterCpuSeconds = 0;
    double generatorCpuSeconds = 0;
    double workerSeconds = 0;
    var workerCounts = new IntSummaryStatistics();
    for (int i = 1; i < samples.size(); i++) {
      Sample before = samples.get(i - 1);
      Sample after = samples.get(i);
      long overlapMillis =
          Math.min(endMillis, after.millis()) - Math.max(startMillis, before.millis());
      if (overlapMillis > 0) {
        double fraction = (double) overlapMillis / (after.millis() - before.millis());
        clusterCpuSeconds += fraction * (after.clusterCpuSeconds() - before.clusterCpuSeconds());
        generatorCpuSeconds +=
            fraction * (after.generatorCpuSeconds() - before.generatorCpuSeconds());
        workerSeconds += before.workerCount() * overlapMillis / 1e3;
        workerCounts.accept(before.workerCount());
      }
    }
    return new Usage(
        clusterCpuSeconds,
        generatorCpuSeconds,
        workerCounts.getMin(),
        workerCounts.getMax(),
        workerSeconds,
        workerCounts.getMax() * (endMillis - startMillis) / 1e3);
  }
}
