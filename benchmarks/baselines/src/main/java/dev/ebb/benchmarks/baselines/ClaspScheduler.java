package dev.ebb.benchmarks.baselines;

import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.control.TaskReport;
import dev.ebb.cluster.control.WorkerReport;
import dev.ebb.cluster.metadata.Deployment;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Joins CLASP's estimator and packer, and relabels the packing to keep the most shards in place.
 */
final class ClaspScheduler implements CountRule, PlacementStrategy {
  private static final double MIN_SATURATED_FRACTION = 0.5;

  private final Measurements measurements;
  private final double offeredRate;
  private final ClaspEstimator estimator = new ClaspEstimator();

  ClaspScheduler(Measurements measurements, double offeredRate) {
    this.measurements = measurements;
    this.offeredRate = offeredRate;
  }

  @Override
  public void observe(NodeId worker, WorkerReport report) {
    if (report.saturatedNanos() > MIN_SATURATED_FRACTION * report.intervalNanos()) {
      double seconds = report.intervalNanos() / 1e9;
      long executionNanos = report.tasks().stream().mapToLong(TaskReport::executionNanos).sum();
      // CLASP charges a remote call to its sender. Reports count it at both ends.
      long sentRecords =
          report.tasks().stream()
              .flatMap(task -> task.sentRecords().stream())
              .mapToLong(Long::longValue)
              .sum();
      estimator.addSample(
          executionNanos / 1e9 / seconds,
          report.localRecords() / seconds,
          Math.max(0, sentRecords - report.localRecords()) / seconds,
          report.peerCount());
    }
  }

  @Override
  public int computeCount(List<NodeId> workers, int maxCount) {
    return packChains(maxCount).size();
  }

  @Override
  public Map<TaskId, NodeId> placeTasks(List<NodeId> workers, Map<TaskId, NodeId> owners) {
    record Match(int binIndex, NodeId worker, double overlap) {}
    List<double[]> bins = packChains(workers.size());
    var matches = new ArrayList<Match>();
    for (int index = 0; index < bins.size(); index++) {
      for (NodeId worker : workers) {
        matches.add(new Match(index, worker, computeOverlap(bins.get(index), worker, owners)));
      }
    }
    matches.sort(Comparator.comparingDouble(Match::overlap).reversed());
    var shares = new TreeMap<NodeId, double[]>();
    var matchedBins = new HashSet<Integer>();
    for (Match match : matches) {
      if (!shares.containsKey(match.worker()) && matchedBins.add(match.binIndex())) {
        shares.put(match.worker(), bins.get(match.binIndex()));
      }
    }
    return ShareRounding.placeShards(measurements.getDeployment(), shares, owners);
  }

  private List<double[]> packChains(int maxCount) {
    return new ClaspPacker(measurements, estimator.getCosts(), maxCount)
        .packChains(measurements.getProjectionFactor(offeredRate));
  }

  /** Returns how many of its shards {@code worker} could keep if it took {@code shares}. */
  private double computeOverlap(double[] shares, NodeId worker, Map<TaskId, NodeId> owners) {
    int[] ownedCounts = new int[shares.length];
    owners.forEach((task, owner) -> ownedCounts[task.chain()] += owner.equals(worker) ? 1 : 0);
    List<Deployment.ChainDescriptor> chains = measurements.getDeployment().chains();
    return IntStream.range(0, shares.length)
        .mapToDouble(
            chain -> Math.min(ownedCounts[chain], shares[chain] * chains.get(chain).shardCount()))
        .sum();
  }
}
