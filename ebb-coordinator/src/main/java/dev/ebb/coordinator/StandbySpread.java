package dev.ebb.coordinator;

import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.metadata.NodeDescriptor;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Spreads standbys, so that the tasks of any one worker fail over to many others, outside its zone
 * and its machine. Among equally distant workers, it also evens out their total of standbys.
 */
final class StandbySpread {
  /** What a standby costs besides its task's load, as a fraction of a core. */
  private static final double FIXED_COST = 0.01;

  /** The weight of all of a worker's standbys, against those that one failure would promote. */
  private static final double TOTAL_WEIGHT = 0.25;

  /** A standby moves only if that gains this multiple of its cost, since it is seeded again. */
  private static final double MIN_GAIN = 1.5;

  /** A choice in a larger cluster compares a random sample of this size. */
  private static final int MAX_CANDIDATE_COUNT = 32;

  private record Pair(Incarnation owner, Incarnation worker) {}

  private final List<NodeDescriptor> workers;
  private final Map<Incarnation, NodeDescriptor> descriptors = new HashMap<>();
  private final RandomGenerator random;
  private final Map<Pair, Double> pairCosts = new HashMap<>();
  private final Map<Incarnation, Double> totalCosts = new HashMap<>();
  private final Set<Incarnation> busyWorkers = new HashSet<>();

  StandbySpread(List<NodeDescriptor> workers, RandomGenerator random) {
    this.workers = workers;
    this.random = random;
    workers.forEach(worker -> descriptors.put(worker.incarnation(), worker));
  }

  /** Counts a standby on {@code worker} of a task that uses {@code taskLoad} of a core. */
  void addStandby(Incarnation owner, Incarnation worker, double taskLoad) {
    addCost(owner, worker, FIXED_COST + taskLoad);
  }

  /** Moves no standby to {@code worker}, since a seed would delay its other new work. */
  void markBusy(Incarnation worker) {
    busyWorkers.add(worker);
  }

  /** Chooses and counts a standby. Returns null if there is no worker but {@code excluded}. */
  @Nullable Incarnation chooseWorker(
      NodeDescriptor owner, double taskLoad, @Nullable Incarnation excluded) {
    NodeDescriptor best = findBestWorker(owner, excluded);
    if (best == null) {
      return null;
    }
    addStandby(owner.incarnation(), best.incarnation(), taskLoad);
    return best.incarnation();
  }

  /** Returns {@code current}, or else a much better worker, to which it moves the standby. */
  Incarnation improveStandby(NodeDescriptor owner, Incarnation current, double taskLoad) {
    NodeDescriptor best = findBestWorker(owner, current);
    NodeDescriptor holder = descriptors.get(current);
    if (best == null || holder == null || busyWorkers.contains(best.incarnation())) {
      return current;
    }
    double cost = FIXED_COST + taskLoad;
    int distanceGain = getDistance(owner, best) - getDistance(owner, holder);
    double scoreGain = getScore(owner, holder) - getScore(owner, best);
    if (distanceGain < 0
        || (distanceGain == 0 && scoreGain < MIN_GAIN * (1 + TOTAL_WEIGHT) * cost + FIXED_COST)) {
      return current;
    }
    addCost(owner.incarnation(), current, -cost);
    addCost(owner.incarnation(), best.incarnation(), cost);
    return best.incarnation();
  }

  private @Nullable NodeDescriptor findBestWorker(
      NodeDescriptor owner, @Nullable Incarnation excluded) {
    Stream<NodeDescriptor> candidates =
        workers.size() <= MAX_CANDIDATE_COUNT
            ? workers.stream()
            : random.ints(MAX_CANDIDATE_COUNT, 0, workers.size()).mapToObj(workers::get);
    return candidates
        .filter(worker -> !worker.incarnation().equals(owner.incarnation()))
        .filter(worker -> !worker.incarnation().equals(excluded))
        .min(
            Comparator.<NodeDescriptor>comparingInt(worker -> -getDistance(owner, worker))
                .thenComparingDouble(worker -> getScore(owner, worker)))
        .orElse(null);
  }

  private double getScore(NodeDescriptor owner, NodeDescriptor worker) {
    return pairCosts.getOrDefault(new Pair(owner.incarnation(), worker.incarnation()), 0.0)
        + TOTAL_WEIGHT * totalCosts.getOrDefault(worker.incarnation(), 0.0);
  }

  private void addCost(Incarnation owner, Incarnation worker, double cost) {
    pairCosts.merge(new Pair(owner, worker), cost, Double::sum);
    totalCosts.merge(worker, cost, Double::sum);
  }

  /** Returns 2 for different zones, 1 for different machines of one zone, and otherwise 0. */
  private static int getDistance(NodeDescriptor first, NodeDescriptor second) {
    if (!first.getZoneName().equals(second.getZoneName())) {
      return 2;
    }
    return first.getMachineName().equals(second.getMachineName()) ? 0 : 1;
  }
}
