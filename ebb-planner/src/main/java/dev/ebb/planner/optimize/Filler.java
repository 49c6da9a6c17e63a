package dev.ebb.planner.optimize;

import dev.ebb.planner.Numerics;
import dev.ebb.planner.Tuning;
import dev.ebb.planner.model.Bin;
import dev.ebb.planner.model.Placement;
import dev.ebb.planner.model.TaskProfile;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.PriorityQueue;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Gives each empty bin one chain, and tasks of it from the most loaded hosts. It gets a second
 * chain if the first is too small. No task moves to a bin that had tasks.
 */
final class Filler {
  /** A host with recently moved tasks counts with this much of its load, unless it is too busy. */
  private static final double COOLDOWN_FACTOR = 0.6;

  /** A move must leave its target with less than this fraction of what its source had. */
  private static final double MAX_TARGET_FRACTION = 0.96;

  private static final double LEVEL_PRECISION = 1e-3;

  /** A host with the tasks that it could give away, the cheapest for its work first. */
  private record Source(Bin bin, Deque<TaskProfile> tasks, double priority) {}

  private record Target(Bin bin, double load) {}

  private final Placement placement;

  /** The time until the tasks could move. */
  private final double delaySeconds;

  /** The ratio of the expected loads to those of {@link #placement}, which are near the target. */
  private final double loadFactor;

  Filler(Placement placement, double delaySeconds, double expectedMeanLoad) {
    this.placement = placement;
    this.delaySeconds = delaySeconds;
    loadFactor =
        Math.min(
            1,
            Numerics.divideOrZero(
                expectedMeanLoad, placement.predictMeanLoad(placement.countBins())));
  }

  void fillEmptyBins() {
    List<Bin> emptyBins = placement.getBins().stream().filter(Bin::isEmpty).toList();
    var targetsByChain = new TreeMap<Integer, List<Bin>>();
    int batchSize = 1 + placement.countBins() / (2 * Tuning.SEARCH_SAMPLE_SIZE);
    for (int start = 0; start < emptyBins.size(); start += batchSize) {
      List<Bin> batch = emptyBins.subList(start, Math.min(start + batchSize, emptyBins.size()));
      int chain = selectChain(batch.getFirst());
      targetsByChain.computeIfAbsent(chain, _ -> new ArrayList<>()).addAll(batch);
      moveTasks(chain, batch, placement.predictMeanLoad(placement.countBins()));
    }
    // The chains' loads differ from the mean, since each has a whole number of bins.
    targetsByChain.forEach((chain, targets) -> moveTasks(chain, targets, Double.POSITIVE_INFINITY));
    double meanLoad = placement.predictMeanLoad(placement.countBins());
    for (Bin bin : emptyBins) {
      if (placement.predictPlanningLoad(bin) < meanLoad - 2 * Tuning.LOAD_TOLERANCE) {
        moveTasks(selectChain(bin), List.of(bin), meanLoad);
      }
    }
  }

  /** Returns the chain whose hosts would gain most from sharing their work with {@code target}. */
  private int selectChain(Bin target) {
    double[] gains =
        IntStream.range(0, placement.getModel().getChains().size())
            .mapToDouble(chain -> estimateGain(chain, target))
            .toArray();
    return IntStream.range(0, gains.length)
        .reduce(0, (best, chain) -> gains[chain] > gains[best] ? chain : best);
  }

  /** Treats the work as divisible, and finds the load at which the hosts and the target meet. */
  private double estimateGain(int chain, Bin target) {
    record Host(double load, double minLoad, double speed, double storageUse) {
      double computeLoad(double level) {
        return Math.clamp(level, minLoad, load);
      }
    }
    var hosts = new ArrayList<Host>();
    for (Bin bin : placement.getBins()) {
      if (bin.hostsChain(chain) && bin.countTasks() > 1) {
        double load = Objective.predictDivisibleLoad(placement, bin);
        double speed = bin.getMachine().speed();
        double minLoad = load - Math.max(0, bin.getWork(chain)) / speed;
        hosts.add(new Host(load, minLoad, speed, getStorageUse(bin, chain)));
      }
    }
    double low = 0;
    double high = hosts.stream().mapToDouble(Host::load).max().orElse(0);
    while (high - low > LEVEL_PRECISION * Math.max(1, high)) {
      double level = (low + high) / 2;
      double work = 0;
      for (Host host : hosts) {
        work += (host.load - host.computeLoad(level)) * host.speed;
      }
      if (placement.predictLoad(target) + work / target.getMachine().speed() > level) {
        low = level;
      } else {
        high = level;
      }
    }
    double gain = 0;
    for (Host host : hosts) {
      gain +=
          Objective.priceLoad(placement, Math.max(host.load, host.storageUse))
              - Objective.priceLoad(placement, host.computeLoad(low));
    }
    return gain;
  }

  /** Moves tasks of {@code chain} to {@code bins} while that evens out the loads. */
  private void moveTasks(int chain, List<Bin> bins, double maxLoad) {
    var targets = new PriorityQueue<>(Comparator.comparingDouble(Target::load));
    bins.forEach(bin -> targets.add(new Target(bin, placement.predictPlanningLoad(bin))));
    var sources = new PriorityQueue<>(Comparator.comparingDouble(Source::priority).reversed());
    placement.getBins().stream()
        .filter(bin -> bin.hostsChain(chain))
        .forEach(bin -> sources.add(createSource(bin, listTasks(bin, chain, bins.getFirst()))));
    while (!sources.isEmpty()) {
      Source source = sources.remove();
      TaskProfile task = source.tasks.removeFirst();
      Bin target = targets.remove().bin;
      if (shouldMove(task, source, target, maxLoad)) {
        placement.assignTask(task, target);
      }
      targets.add(new Target(target, placement.predictPlanningLoad(target)));
      if (!source.tasks.isEmpty()) {
        sources.add(createSource(source.bin, source.tasks));
      }
    }
  }

  private boolean shouldMove(TaskProfile task, Source source, Bin target, double maxLoad) {
    if (source.bin.countTasks() == 1 || source.bin.equals(target)) {
      return false;
    }
    if (target.isEmpty()) {
      return true;
    }
    double load = placement.predictPlanningLoad(target);
    double taskLoad =
        placement.getModel().computeWork(task) / target.getMachine().speed()
            + placement.getModel().computeHeadroom(task);
    return target.hasSpaceFor(task)
        && load + taskLoad / 2 <= maxLoad
        && load + taskLoad < MAX_TARGET_FRACTION * source.priority;
  }

  private Source createSource(Bin bin, Deque<TaskProfile> tasks) {
    TaskProfile next = tasks.getFirst();
    double use = Math.max(placement.predictPlanningLoad(bin), getStorageUse(bin, next.getChain()));
    double ageSeconds = next.secondsSinceMove() + delaySeconds;
    double maxUse =
        ageSeconds < Tuning.WARM_UP_SECONDS
            ? Tuning.MAX_LOAD
            : placement.getModel().getTargetLoad();
    boolean isCoolingDown =
        next.isLocatedOn(bin)
            && ageSeconds < Tuning.MOVE_COOLDOWN_SECONDS
            && loadFactor * use <= maxUse;
    return new Source(bin, tasks, isCoolingDown ? COOLDOWN_FACTOR * use : use);
  }

  private Deque<TaskProfile> listTasks(Bin bin, int chain, Bin target) {
    return new ArrayDeque<>(
        bin.listTasks().stream()
            .filter(task -> task.getChain() == chain)
            .sorted(
                Comparator.comparingDouble(
                    task ->
                        (MovePrices.priceMove(task, target) - MovePrices.priceMove(task, bin))
                            / placement.getModel().computeWork(task)))
            .toList());
  }

  /**
   * Returns the priced storage use of {@code bin} if {@code chain} has its largest task, else 0.
   */
  private static double getStorageUse(Bin bin, int chain) {
    double use = Objective.getPricedStorageUse(bin);
    Comparator<TaskProfile> bySize =
        Comparator.comparingDouble(
            task ->
                bin.getMachine()
                    .computeStorageUse(
                        task.footprint().liveBytes(), task.footprint().indexBytes()));
    return use > 0 && Collections.max(bin.listTasks(), bySize).getChain() == chain ? use : 0;
  }
}
