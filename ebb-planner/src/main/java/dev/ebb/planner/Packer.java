package dev.ebb.planner;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** Packs all tasks onto identical, hypothetical workers, regardless of the present placement. */
final class Packer {
  private static final int MAX_FAN_IN_ITERATIONS = 6;
  private static final int MAX_DISSOLVED_COUNT = 3;
  private static final int MAX_DOUBLINGS = 12;
  private static final int BISECTION_STEPS = 7;

  /** The room that a bin has for tasks even if the fixed load alone is near the limit. */
  private static final double MIN_TASK_LOAD = 0.25;

  /**
   * If peers take more of a bin's room than this, more workers add more messaging than capacity.
   */
  private static final double MAX_PEER_FRACTION = 0.7;

  private final LoadModel model;
  private final Bin.Capacity capacity;
  private final double fixedLoad;
  private final List<List<TaskProfile>> tasksByChain;
  private final List<List<Integer>> chainOrders;

  Packer(LoadModel model, List<TaskProfile> tasks, Bin.Capacity capacity) {
    this.model = model;
    this.capacity = capacity;
    fixedLoad = model.getFixedLoad() / capacity.speed() + capacity.extraLoad();
    List<Integer> chains = IntStream.range(0, model.getChainCount()).boxed().toList();
    tasksByChain =
        chains.stream()
            .map(
                chain ->
                    tasks.stream()
                        .filter(task -> task.getChain() == chain)
                        .sorted(TaskProfile.DESCENDING_SHARE)
                        .toList())
            .toList();
    // Sinks first minimizes peers. Largest first wins when a worker fits only a few of the largest
    // tasks, since the small ones then fill the gaps.
    Comparator<Integer> byTaskLoad =
        Comparator.comparingDouble(
            chain -> model.getProcessingLoad(tasksByChain.get(chain).getFirst()));
    chainOrders =
        List.of(chains.reversed(), chains.stream().sorted(byTaskLoad.reversed()).toList());
  }

  /**
   * Returns the fewest bins within {@code loadLimit}, or nothing if messaging rules out every
   * count. A task that exceeds the limit by itself gets a bin of its own.
   */
  Optional<List<Bin>> packWithin(double loadLimit) {
    return packInBestOrder(Math.max(loadLimit, fixedLoad + MIN_TASK_LOAD), Integer.MAX_VALUE)
        .map(bins -> dissolveBins(bins, loadLimit));
  }

  /** Local search counts links exactly and exchanges tasks, so it often empties another bin. */
  private List<Bin> dissolveBins(List<Bin> packing, double loadLimit) {
    List<Bin> bins = packing;
    for (int step = 0; step < MAX_DISSOLVED_COUNT && bins.size() > 1; step++) {
      Placement placement = Placement.of(model, bins.subList(0, bins.size() - 1));
      var balancer = new Balancer(placement);
      balancer.placeTasks(bins.getLast().getTasks());
      balancer.enforceStateLimits();
      new Balancer(placement).unloadBins(placement.getBins(), loadLimit, loadLimit);
      if (placement.summarizeLoads().getMax() > loadLimit || placement.sumExcess(loadLimit) > 0) {
        break;
      }
      bins = placement.getBins();
    }
    return bins;
  }

  /** Returns at most {@code maxBinCount} bins, packed to about the lowest load limit that fits. */
  Optional<List<Bin>> findBalancedPacking(int maxBinCount) {
    double highLimit =
        Math.max(0, fixedLoad) + model.getProcessingLoad() / capacity.speed() / maxBinCount;
    double lowLimit = highLimit;
    Optional<List<Bin>> packing = Optional.empty();
    for (int step = 0; packing.isEmpty() && step < MAX_DOUBLINGS; step++) {
      lowLimit = highLimit;
      highLimit *= 2;
      packing = packInBestOrder(highLimit, maxBinCount);
    }
    for (int step = 0; packing.isPresent() && step < BISECTION_STEPS; step++) {
      double limit = (lowLimit + highLimit) / 2;
      Optional<List<Bin>> candidate = packInBestOrder(limit, maxBinCount);
      if (candidate.isPresent()) {
        highLimit = limit;
        packing = candidate;
      } else {
        lowLimit = limit;
      }
    }
    return packing;
  }

  private Optional<List<Bin>> packInBestOrder(double loadLimit, int maxBinCount) {
    return chainOrders.stream()
        .flatMap(order -> packUntilStable(order, loadLimit, maxBinCount).stream())
        .min(Comparator.comparingInt(List::size));
  }

  /** A bin's peers depend on chains that are packed later, so each pass assumes the last one's. */
  private Optional<List<Bin>> packUntilStable(
      List<Integer> order, double loadLimit, int maxBinCount) {
    var pass = new Pass(loadLimit);
    for (int iteration = 1; ; iteration++) {
      int[] assumedHostCounts = pass.hostCounts.clone();
      pass.bins.clear();
      for (int chain : order) {
        if (!pass.packChain(chain) || pass.bins.size() > maxBinCount) {
          return Optional.empty();
        }
      }
      if (iteration == MAX_FAN_IN_ITERATIONS || Arrays.equals(assumedHostCounts, pass.hostCounts)) {
        return Optional.of(pass.bins);
      }
    }
  }

  /** The bins of one pass, and the host counts, which only grow from pass to pass. */
  private final class Pass {
    private final double loadLimit;
    private final List<Bin> bins = new ArrayList<>();
    private final int[] hostCounts = new int[model.getChainCount()];
    private int workerCount = 1;

    Pass(double loadLimit) {
      this.loadLimit = loadLimit;
    }

    /** Fills the open bins and then new ones. Returns false if messaging leaves too little room. */
    boolean packChain(int chain) {
      var remaining = new ArrayDeque<>(tasksByChain.get(chain));
      int hostCount = 0;
      for (int index = 0; !remaining.isEmpty(); index++) {
        if (index == bins.size()) {
          var newBin = new Bin(index, capacity, hostCounts.length);
          newBin.addTask(remaining.removeFirst());
          bins.add(newBin);
          workerCount = Math.max(workerCount, bins.size());
          if (estimateLinkCount(newBin) * model.getLinkLoad() / capacity.speed()
              > MAX_PEER_FRACTION * (loadLimit - fixedLoad)) {
            return false;
          }
        }
        Bin bin = bins.get(index);
        while (!remaining.isEmpty() && canAdd(bin, remaining.getFirst())) {
          bin.addTask(remaining.removeFirst());
        }
        while (!remaining.isEmpty() && canAdd(bin, remaining.getLast())) {
          bin.addTask(remaining.removeLast());
        }
        hostCount += bin.hostsChain(chain) ? 1 : 0;
      }
      hostCounts[chain] = Math.max(hostCounts[chain], hostCount);
      return true;
    }

    private boolean canAdd(Bin bin, TaskProfile task) {
      return bin.hasSpaceFor(task)
          && bin.evaluateChange(
                  task, 1, changed -> model.predictLoad(changed, estimateLinkCount(changed)))
              <= loadLimit;
    }

    /** A worker that hosts several neighboring chains counts once for each: an upper bound. */
    private int estimateLinkCount(Bin bin) {
      int targetCount = 0;
      int sourceCount = 0;
      for (LoadModel.Edge edge : model.getEdges()) {
        targetCount += bin.hostsChain(edge.source()) ? countOtherHosts(bin, edge.target()) : 0;
        sourceCount += bin.hostsChain(edge.target()) ? countOtherHosts(bin, edge.source()) : 0;
      }
      return Math.min(targetCount, workerCount - 1) + Math.min(sourceCount, workerCount - 1);
    }

    private int countOtherHosts(Bin bin, int chain) {
      return Math.max(0, hostCounts[chain] - (bin.hostsChain(chain) ? 1 : 0));
    }
  }
}
