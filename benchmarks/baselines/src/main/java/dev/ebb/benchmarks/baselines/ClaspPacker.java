package dev.ebb.benchmarks.baselines;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** CLASP's packer: sinks first, each chain on the open workers with the most affinity to it. */
final class ClaspPacker {
  private static final int BISECTION_STEP_COUNT = 20;
  private static final double MIN_SHARE = 1e-9;

  private static final class Worker {
    final double[] shares;
    final Set<Worker> peers = new HashSet<>();
    double load;

    Worker(int chainCount) {
      shares = new double[chainCount];
    }
  }

  private final Measurements measurements;
  private final ClaspEstimator.Costs costs;
  private final int maxCount;

  ClaspPacker(Measurements measurements, ClaspEstimator.Costs costs, int maxCount) {
    this.measurements = measurements;
    this.costs = costs;
    this.maxCount = maxCount;
  }

  /**
   * Returns each worker's share of every chain, for {@code rateFactor} times the measured rates or,
   * if workers run out, for the highest factor that fits.
   */
  List<double[]> packChains(double rateFactor) {
    Optional<List<Worker>> packing = tryPacking(rateFactor);
    if (packing.isEmpty()) {
      double low = 0;
      double high = rateFactor;
      for (int step = 0; step < BISECTION_STEP_COUNT; step++) {
        double middle = (low + high) / 2;
        if (tryPacking(middle).isPresent()) {
          low = middle;
        } else {
          high = middle;
        }
      }
      packing = tryPacking(low);
    }
    return packing.orElseThrow().stream().map(worker -> worker.shares).toList();
  }

  private Optional<List<Worker>> tryPacking(double rateFactor) {
    var workers = new ArrayList<Worker>();
    for (int chain = measurements.getChainCount() - 1; chain >= 0; chain--) {
      if (!packChain(workers, chain, rateFactor)) {
        return Optional.empty();
      }
    }
    return Optional.of(workers);
  }

  private boolean packChain(List<Worker> workers, int chain, double rateFactor) {
    double remainder = 1;
    // The order of the handoff cost is the reverse of the order of affinity.
    for (Worker worker :
        workers.stream()
            .sorted(Comparator.comparingDouble(open -> computeHandoffLoad(open, chain)))
            .toList()) {
      remainder -= assignShare(workers, worker, chain, rateFactor, remainder);
    }
    while (remainder > MIN_SHARE && workers.size() < maxCount) {
      workers.add(new Worker(measurements.getChainCount()));
      remainder -= assignShare(workers, workers.getLast(), chain, rateFactor, remainder);
    }
    return remainder <= MIN_SHARE;
  }

  /** Assigns as much of {@code maxShare} as fits, and returns that share. */
  private double assignShare(
      List<Worker> workers, Worker worker, int chain, double rateFactor, double maxShare) {
    List<Worker> newPeers =
        workers.stream()
            .filter(other -> !other.equals(worker) && !worker.peers.contains(other))
            .filter(
                other ->
                    listSuccessors(chain).stream()
                        .anyMatch(successor -> other.shares[successor] > 0))
            .toList();
    double peerLoad = costs.peer() * newPeers.size();
    double capacity = costs.budget() - worker.load - peerLoad;
    if (capacity < MIN_SHARE || maxShare <= MIN_SHARE) {
      return 0;
    }
    double chainLoad =
        rateFactor * (measurements.getExecutionLoad(chain) + computeHandoffLoad(worker, chain));
    double share = Math.min(maxShare, capacity / chainLoad);
    worker.shares[chain] = share;
    worker.load += peerLoad + share * chainLoad;
    worker.peers.addAll(newPeers);
    return share;
  }

  private double computeHandoffLoad(Worker worker, int chain) {
    double load = 0;
    for (int successor : listSuccessors(chain)) {
      double localShare = worker.shares[successor];
      load +=
          measurements.getHandoffRate(chain, successor)
              * (costs.local() * localShare + costs.remote() * (1 - localShare));
    }
    return load;
  }

  private List<Integer> listSuccessors(int chain) {
    return measurements.getDeployment().chains().get(chain).downstreamChains();
  }
}
