package dev.ebb.coordinator;

import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.metadata.NodeDescriptor;
import java.util.ArrayList;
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
 * Spreads standbys, so that the release or the failure of any worker adds little to each other one.
 * It prefers another zone, rack and machine, and then the workers that run the task's chain. Where
 * those lack the room, it uses few others.
 */
final class StandbySpread {
  /** What a standby costs besides its task's work, as a fraction of a core. */
  private static final double FIXED_COST = 0.01;

  /** The weight of all of a worker's standbys, against those that one failure would promote. */
  private static final double TOTAL_WEIGHT = 0.1;

  /** A worker that runs no task of a chain would compile it, and open further links. */
  private static final double OTHER_CHAIN_COST = 0.2;

  /** The further cost of a chain's first standby on such a worker. */
  private static final double FIRST_STANDBY_COST = 0.3;

  /** A new JVM can absorb neither a large seed nor a failover. */
  private static final double NEW_WORKER_COST = 0.5;

  /** Nodes with near ids often share a rack, also where no rack is named. */
  private static final double NEAR_ID_COST = 1;

  /** Up to this load after a failover, a holder soon clears the backlog. */
  private static final double MAX_FAILOVER_LOAD = 0.85;

  /** A worker that would stay below this load also has the idle time for an optional seed. */
  private static final double LOW_FAILOVER_LOAD = 0.7;

  private static final double OVERLOAD_WEIGHT = 4;

  /** A smaller difference between two loads does not pay for a seed. */
  private static final double LOAD_MARGIN = 0.1;

  /** A small standby also moves if that saves this part of its cost, and {@link #FIXED_COST}. */
  private static final double MIN_GAIN = 0.5;

  /** A choice in a larger cluster compares random samples of this size. */
  private static final int MAX_CANDIDATE_COUNT = 32;

  /**
   * A worker that may hold standbys, with the load and the chains of its intended tasks.
   *
   * @param speed in average cores
   */
  record Candidate(
      NodeDescriptor descriptor, double load, double speed, Set<Integer> chains, boolean isNew) {
    Incarnation getWorker() {
      return descriptor.incarnation();
    }
  }

  /**
   * A task that has or needs a standby.
   *
   * @param work the average cores that it would take of its holder after a failover
   * @param isLarge whether a seed is a load for the holder
   */
  record Task(NodeDescriptor owner, int chain, double work, boolean isLarge) {}

  private record Pair(Incarnation owner, Incarnation holder) {}

  private record ChainHolder(int chain, Incarnation holder) {}

  private final List<Candidate> candidates;
  private final Map<Incarnation, Candidate> candidatesByWorker = new HashMap<>();
  private final Map<Integer, List<Candidate>> hostsByChain = new HashMap<>();
  private final RandomGenerator random;
  private final int minIdDistance;
  private final Map<Pair, Double> pairWork = new HashMap<>();
  private final Map<Pair, Double> pairCosts = new HashMap<>();
  private final Map<Incarnation, Double> totalCosts = new HashMap<>();
  private final Set<ChainHolder> chainHolders = new HashSet<>();

  StandbySpread(List<Candidate> candidates, RandomGenerator random) {
    this.candidates = candidates;
    this.random = random;
    // As for log replicas. A small cluster has too few candidates to pass over some.
    minIdDistance = candidates.size() <= MAX_CANDIDATE_COUNT ? 0 : candidates.size() / 5;
    for (Candidate candidate : candidates) {
      candidatesByWorker.put(candidate.getWorker(), candidate);
      for (int chain : candidate.chains) {
        hostsByChain.computeIfAbsent(chain, _ -> new ArrayList<>()).add(candidate);
      }
    }
  }

  void addStandby(Task task, Incarnation holder) {
    adjustTotals(task, holder, 1);
    chainHolders.add(new ChainHolder(task.chain, holder));
  }

  void removeStandby(Task task, Incarnation holder) {
    adjustTotals(task, holder, -1);
  }

  /** Returns the best holder, or null if there is no worker but the owner and {@code excluded}. */
  @Nullable Incarnation chooseHolder(Task task, @Nullable Incarnation excluded) {
    Candidate best = findBestCandidate(task, excluded);
    return best == null ? null : best.getWorker();
  }

  /**
   * Returns a holder that is worth another seed, or null. The standby on {@code current} must have
   * been removed. A large one moves only to a more distant holder, from one that a failover would
   * overload, or to a lightly loaded host of its chain that would have much less to replay.
   */
  @Nullable Incarnation findBetterHolder(Task task, Incarnation current) {
    Candidate best = findBestCandidate(task, current);
    Candidate holder = candidatesByWorker.get(current);
    if (best == null || holder == null) {
      return null;
    }
    int distanceGain = getDistance(task, best) - getDistance(task, holder);
    if (distanceGain != 0) {
      return distanceGain > 0 ? best.getWorker() : null;
    }
    double bestLoad = predictFailoverLoad(task, best);
    boolean relievesHolder =
        !best.isNew
            && predictFailoverLoad(task, holder)
                > Math.max(bestLoad, MAX_FAILOVER_LOAD) + LOAD_MARGIN;
    Candidate owner = candidatesByWorker.get(task.owner.incarnation());
    boolean shortensReplay =
        !best.isNew
            && owner != null
            && owner.load + LOAD_MARGIN <= LOW_FAILOVER_LOAD
            && best.chains.contains(task.chain)
            && bestLoad <= LOW_FAILOVER_LOAD
            && getPairWork(task, holder) - getPairWork(task, best)
                >= Math.max(LOAD_MARGIN, MIN_GAIN * task.work);
    boolean evensSpread =
        !task.isLarge
            && bestLoad <= MAX_FAILOVER_LOAD
            && computeSpreadCost(task, holder) - computeSpreadCost(task, best)
                >= MIN_GAIN * (FIXED_COST + task.work) + FIXED_COST;
    return relievesHolder || shortensReplay || evensSpread ? best.getWorker() : null;
  }

  private @Nullable Candidate findBestCandidate(Task task, @Nullable Incarnation excluded) {
    return Stream.concat(
            sampleCandidates(hostsByChain.getOrDefault(task.chain, List.of())),
            sampleCandidates(candidates))
        .filter(candidate -> !candidate.getWorker().equals(task.owner.incarnation()))
        .filter(candidate -> !candidate.getWorker().equals(excluded))
        .min(
            Comparator.<Candidate>comparingInt(candidate -> -getDistance(task, candidate))
                .thenComparingDouble(candidate -> computeCost(task, candidate)))
        .orElse(null);
  }

  private Stream<Candidate> sampleCandidates(List<Candidate> all) {
    return all.size() <= MAX_CANDIDATE_COUNT
        ? all.stream()
        : random.ints(MAX_CANDIDATE_COUNT, 0, all.size()).mapToObj(all::get);
  }

  private double computeCost(Task task, Candidate candidate) {
    int idDistance =
        Math.abs(task.owner.incarnation().node().value() - candidate.getWorker().node().value());
    return computeSpreadCost(task, candidate)
        + (idDistance < minIdDistance ? NEAR_ID_COST : 0)
        + OVERLOAD_WEIGHT * Math.max(0, predictFailoverLoad(task, candidate) - MAX_FAILOVER_LOAD)
        + (task.isLarge && candidate.isNew ? NEW_WORKER_COST : 0);
  }

  private double computeSpreadCost(Task task, Candidate candidate) {
    Incarnation holder = candidate.getWorker();
    double cost =
        pairCosts.getOrDefault(new Pair(task.owner.incarnation(), holder), 0.0)
            + TOTAL_WEIGHT * totalCosts.getOrDefault(holder, 0.0);
    if (!candidate.chains.contains(task.chain)) {
      boolean isFirst = !chainHolders.contains(new ChainHolder(task.chain, holder));
      cost += OTHER_CHAIN_COST + (isFirst ? FIRST_STANDBY_COST : 0);
    }
    return cost;
  }

  /** Returns the load of {@code candidate} with this task and its others of the same owner. */
  private double predictFailoverLoad(Task task, Candidate candidate) {
    return candidate.load + (getPairWork(task, candidate) + task.work) / candidate.speed;
  }

  private double getPairWork(Task task, Candidate candidate) {
    return pairWork.getOrDefault(new Pair(task.owner.incarnation(), candidate.getWorker()), 0.0);
  }

  private void adjustTotals(Task task, Incarnation holder, int sign) {
    var pair = new Pair(task.owner.incarnation(), holder);
    pairWork.merge(pair, sign * task.work, Double::sum);
    pairCosts.merge(pair, sign * (FIXED_COST + task.work), Double::sum);
    totalCosts.merge(holder, sign * (FIXED_COST + task.work), Double::sum);
  }

  /** Returns 3 for different zones, 2 for different racks, 1 for different machines, or else 0. */
  private static int getDistance(Task task, Candidate candidate) {
    if (!task.owner.getZoneName().equals(candidate.descriptor.getZoneName())) {
      return 3;
    }
    if (!task.owner.getRackName().equals(candidate.descriptor.getRackName())) {
      return 2;
    }
    return task.owner.getMachineName().equals(candidate.descriptor.getMachineName()) ? 0 : 1;
  }
}
