package dev.ebb.planner;

import java.util.ArrayList;
import java.util.Arrays;

/** Predicts the load of a worker from its tasks, at one ingress rate. Load 1 is saturation. */
final class LoadModel {
  private record Edge(int source, int target, double rate) {}

  private final CostModel costs;
  private final Traffic traffic;
  private final double[] chainNanos;
  private final double remoteRecordNanos;
  private final Edge[] edges;
  private final int[][] upstreamChains;
  private final int[][] downstreamChains;

  LoadModel(CostModel costs, Traffic traffic) {
    this.costs = costs;
    this.traffic = traffic;
    int chainCount = traffic.chainRates().length;
    double byteNanosPerRecord = costs.byteNanos() * traffic.bytesPerRecord();
    remoteRecordNanos = costs.remoteRecordNanos() + byteNanosPerRecord;
    chainNanos = new double[chainCount];
    var edgeList = new ArrayList<Edge>();
    for (int chain = 0; chain < chainCount; chain++) {
      chainNanos[chain] =
          traffic.chainRates()[chain] * (costs.executionNanos().get(chain) + byteNanosPerRecord);
      for (int target = 0; target < chainCount; target++) {
        if (traffic.handoffRates()[chain][target] > 0) {
          edgeList.add(new Edge(chain, target, traffic.handoffRates()[chain][target]));
        }
      }
    }
    edges = edgeList.toArray(Edge[]::new);
    upstreamChains = new int[chainCount][];
    downstreamChains = new int[chainCount][];
    Arrays.setAll(
        upstreamChains,
        chain ->
            edgeList.stream()
                .filter(edge -> edge.target() == chain)
                .mapToInt(Edge::source)
                .toArray());
    Arrays.setAll(
        downstreamChains,
        chain ->
            edgeList.stream()
                .filter(edge -> edge.source() == chain)
                .mapToInt(Edge::target)
                .toArray());
  }

  int getChainCount() {
    return chainNanos.length;
  }

  /** Returns the load that every worker has, whatever its tasks. */
  double getFixedLoad() {
    return costs.baseLoad()
        + traffic.messagesPerWorker() * costs.messageNanos() / Rates.NANOS_PER_SECOND;
  }

  /** Returns the load of processing all records, without handoffs and messages. */
  double getProcessingLoad() {
    return Arrays.stream(chainNanos).sum() / Rates.NANOS_PER_SECOND;
  }

  double getProcessingLoad(TaskProfile task) {
    return task.share() * chainNanos[task.getChain()] / Rates.NANOS_PER_SECOND;
  }

  /** Returns the load of {@code bin}, when {@code hostCounts} of all workers run each chain. */
  double predictLoad(Bin bin, int[] hostCounts, int workerCount) {
    double nanos = 0;
    for (int chain = 0; chain < chainNanos.length; chain++) {
      nanos += bin.getShare(chain) * chainNanos[chain];
    }
    double remoteRate = 0;
    for (Edge edge : edges) {
      double sourceShare = bin.getShare(edge.source());
      double targetShare = bin.getShare(edge.target());
      double localRate = edge.rate() * sourceShare * targetShare;
      nanos += localRate * costs.localRecordNanos();
      remoteRate += edge.rate() * (sourceShare + targetShare) - 2 * localRate;
    }
    nanos += remoteRate * remoteRecordNanos + traffic.messagesPerWorker() * costs.messageNanos();
    double scaledLoad =
        nanos / Rates.NANOS_PER_SECOND + predictPeerLoad(bin, hostCounts, workerCount);
    return scaledLoad / bin.getCapacity().speed()
        + costs.baseLoad()
        + bin.getCapacity().residualLoad();
  }

  /** Returns the part of the load, at speed 1, that messages to and from peers cause. */
  double predictPeerLoad(Bin bin, int[] hostCounts, int workerCount) {
    int targetCount = Math.min(countPeers(bin, upstreamChains, hostCounts), workerCount - 1);
    int sourceCount = Math.min(countPeers(bin, downstreamChains, hostCounts), workerCount - 1);
    return (targetCount + sourceCount)
        * traffic.messagesPerLink()
        * costs.messageNanos()
        / Rates.NANOS_PER_SECOND;
  }

  /**
   * Counts the other hosts of every chain that has one of its {@code neighbors} in {@code bin}. A
   * worker that hosts several such chains counts once for each, so this is an upper bound.
   */
  private static int countPeers(Bin bin, int[][] neighbors, int[] hostCounts) {
    int peerCount = 0;
    for (int chain = 0; chain < neighbors.length; chain++) {
      for (int neighbor : neighbors[chain]) {
        if (bin.hostsChain(neighbor)) {
          peerCount += Math.max(0, hostCounts[chain] - (bin.hostsChain(chain) ? 1 : 0));
          break;
        }
      }
    }
    return peerCount;
  }
}
