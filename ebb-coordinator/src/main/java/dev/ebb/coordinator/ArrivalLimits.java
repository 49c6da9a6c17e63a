package dev.ebb.coordinator;

import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.control.Route;
import dev.ebb.cluster.control.TaskReport;
import dev.ebb.cluster.control.WorkerReport;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.coordinator.state.ClusterState;
import dev.ebb.coordinator.state.Membership;
import dev.ebb.coordinator.state.OwnershipTable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Limits the arrivals, which are the moves of tasks and the seeds of standbys, per target, per
 * source and per cluster. A large arrival has the weight 1, which is all that a target admits. It
 * counts until the target has absorbed it. See journal/decisions/arrival-limits.md.
 */
final class ArrivalLimits {
  /** A seed has the weight 1 from this size of the cached rows and the indexes. */
  private static final double LARGE_SEED_BYTES = 8 << 20;

  /** A handover has the weight 1 from this execution time, as a fraction of the target's cores. */
  private static final double LARGE_TASK_LOAD = 0.05;

  /** For the cluster's limit, it also has from this ingress rate, since producers must follow. */
  private static final double LARGE_INGRESS_RATE = 1000;

  /** An arrival of at most this weight is small. */
  private static final double SMALL_WEIGHT = 0.25;

  /** Between workers with at most this load, a small move counts only until it ends. */
  private static final double IDLE_LOAD = 0.2;

  /** A worker can get its share of small tasks in this many rounds, however many they are. */
  private static final int MAX_ROUND_COUNT = 8;

  /** Most of an arrival is its target's work, so a source can serve several targets at once. */
  private static final double SOURCE_CAPACITY = 2;

  private static final double WORKERS_PER_HANDOVER = 8;
  private static final double WORKERS_PER_SEED = 3;
  private static final double WORKERS_PER_RELOCATION = 16;

  /** The moves from a worker with a higher load are urgent, and it has absorbed no arrival. */
  private static final double BUSY_LOAD = 0.8;

  private static final double URGENT_CLUSTER_FACTOR = 4;

  /** An operator's drain can have a deadline, so its capacities rise by 1 in this time. */
  private static final long DRAIN_STEP_NANOS = Duration.ofSeconds(3).toNanos();

  /** A seed that takes longer is stalled, or so slow that it costs little. */
  private static final long MAX_SEED_NANOS = Duration.ofSeconds(10).toNanos();

  /** The longest time that a worker's first task waits for the seeds of its other tasks. */
  private static final long MAX_PREPARATION_NANOS = Duration.ofSeconds(5).toNanos();

  /** For this time after its first task, a worker still compiles code. */
  private static final long NEW_WORKER_NANOS = Duration.ofSeconds(30).toNanos();

  /** Why a standby is seeded. */
  enum SeedPurpose {
    /** The task will move to the holder, which has no task yet. */
    PREPARATION(Duration.ZERO),
    /** The task has needed another standby for a long time. */
    OVERDUE_REPLACEMENT(Duration.ZERO),
    REPLACEMENT(Duration.ofSeconds(3)),
    /** The task has a standby, but another holder is better. */
    RELOCATION(Duration.ofSeconds(10));

    /** For this time, the owner and the holder must have received no task. */
    private final long settlingNanos;

    SeedPurpose(Duration settlingTime) {
      settlingNanos = settlingTime.toNanos();
    }
  }

  /**
   * How long an arrival counts after its end. An earlier report hardly shows its effect, and a
   * target can stay busy for other reasons.
   */
  private enum Absorption {
    NONE(0, 0),
    WARM(300, 3000),
    /** The target compiles code. An urgent move waits no longer than for a warm one. */
    COLD(1000, 10_000);

    private final long minNanos;
    private final long maxNanos;

    Absorption(long minMs, long maxMs) {
      minNanos = Duration.ofMillis(minMs).toNanos();
      maxNanos = Duration.ofMillis(maxMs).toNanos();
    }
  }

  private enum Kind {
    INBOUND_MOVES,
    INBOUND_SEEDS,
    OUTBOUND_MOVES,
    OUTBOUND_SEEDS,
    CLUSTER_HANDOVERS,
    CLUSTER_SEEDS
  }

  private record Counter(Kind kind, @Nullable Incarnation worker) {}

  /** Adds {@code weight} to {@code counter}, whose sum must then be at most {@code capacity}. */
  private record Claim(Counter counter, double weight, double capacity) {
    Claim(Kind kind, @Nullable Incarnation worker, double weight, double capacity) {
      this(new Counter(kind, worker), weight, capacity);
    }
  }

  /** {@code expiryNanos} is null for a move, which has a deadline of its own. */
  private record Arrival(
      Incarnation target, List<Claim> claims, Absorption absorption, @Nullable Long expiryNanos) {}

  private record EndedArrival(Arrival arrival, long endNanos) {}

  private final EventLoop loop;
  private final Membership membership;
  private final OwnershipTable ownerships;
  private final Reports reports;
  private final Map<Counter, Double> weights = new HashMap<>();
  private final Map<TaskId, Arrival> moves = new HashMap<>();
  private final Map<TaskId, Arrival> seeds = new HashMap<>();
  private final Map<Incarnation, List<EndedArrival>> endedArrivals = new HashMap<>();
  private final Map<Incarnation, Set<Integer>> compiledChains = new HashMap<>();
  private final Map<Incarnation, Long> firstTaskNanos = new HashMap<>();
  private final Map<Incarnation, Long> lastTaskNanos = new HashMap<>();
  private final Map<Incarnation, Long> drainStartNanos = new HashMap<>();
  private double minMoveWeight = SMALL_WEIGHT;
  private int workerCount;

  ArrivalLimits(EventLoop loop, ClusterState state, Reports reports) {
    this.loop = loop;
    this.membership = state.getMembership();
    this.ownerships = state.getOwnerships();
    this.reports = reports;
    recordRoutes(ownerships.listLiveRoutes());
    firstTaskNanos.replaceAll((_, nanos) -> nanos - NEW_WORKER_NANOS);
    updateLimits();
  }

  /** Follows the size of the cluster, and stops counting the arrivals that are overdue. */
  void updateLimits() {
    workerCount = Math.max(1, membership.listRunningWorkers().size());
    minMoveWeight =
        Math.min(
            SMALL_WEIGHT,
            (double) MAX_ROUND_COUNT * workerCount / Math.max(1, ownerships.getRecords().size()));
    long nowNanos = loop.getNanoTime();
    for (TaskId task : List.copyOf(seeds.keySet())) {
      Arrival seed = seeds.get(task);
      if (seed != null && seed.expiryNanos != null && nowNanos - seed.expiryNanos >= 0) {
        releaseClaims(seeds.remove(task));
      }
    }
    List.copyOf(endedArrivals.keySet())
        .forEach(target -> releaseArrivals(target, each -> each.maxNanos));
    compiledChains.keySet().removeIf(membership::isFenced);
    firstTaskNanos.keySet().removeIf(membership::isFenced);
    lastTaskNanos.keySet().removeIf(membership::isFenced);
    drainStartNanos.keySet().removeIf(worker -> !isCordoned(worker));
  }

  /** Notes that the owners of {@code routes} have just received their tasks, in any way. */
  void recordRoutes(List<Route> routes) {
    for (Route route : routes) {
      firstTaskNanos.putIfAbsent(route.owner(), loop.getNanoTime());
      lastTaskNanos.put(route.owner(), loop.getNanoTime());
      compiledChains.computeIfAbsent(route.owner(), _ -> new HashSet<>()).add(route.task().chain());
    }
  }

  /** Returns whether {@code report} shows that {@code worker} has absorbed an arrival. */
  boolean recordReport(Incarnation worker, WorkerReport report) {
    return !report.showsSaturation()
        && report.getTotalLoad() <= BUSY_LOAD
        && releaseArrivals(worker, each -> each.minNanos);
  }

  boolean isServing(Incarnation worker) {
    return firstTaskNanos.containsKey(worker);
  }

  /** Returns whether {@code worker} has had tasks only for a short time, or none. */
  boolean isNew(Incarnation worker) {
    return !hasElapsed(firstTaskNanos.get(worker), NEW_WORKER_NANOS);
  }

  boolean hasLargeSeed(Route route) {
    return computeSeedWeight(route) > SMALL_WEIGHT;
  }

  /**
   * Counts a move until {@link #endMove}, if all limits admit it.
   *
   * @param needsSeed whether {@code target} lacks a ready standby of the task
   */
  boolean tryStartMove(Route source, Incarnation target, boolean needsSeed) {
    Incarnation owner = source.owner();
    boolean isUrgent =
        isCordoned(owner) || isSaturated(owner) || reports.getWorkerLoad(owner) > BUSY_LOAD;
    boolean isIdle =
        Math.max(reports.getWorkerLoad(owner), reports.getWorkerLoad(target)) <= IDLE_LOAD;
    // A move ends the warm-up.
    if (isWarmingUp(target) && !isUrgent) {
      return false;
    }
    if (isUrgent) {
      releaseArrivals(target, _ -> Absorption.WARM.maxNanos);
    }
    boolean isFirstOfChain =
        !isIdle && !compiledChains.getOrDefault(target, Set.of()).contains(source.task().chain());
    double seedWeight = needsSeed && isServing(target) ? computeSeedWeight(source) : 0;
    double loadWeight = computeLoadWeight(source, target);
    double weight = isFirstOfChain ? 1 : Math.max(minMoveWeight, Math.max(seedWeight, loadWeight));
    double sharedWeight = Math.max(loadWeight, computeIngressWeight(source));
    double scale = computeDrainScale(owner);
    // New workers must take their share before the load that they were added for.
    boolean isHurried = isUrgent || isNew(target);
    double urgentScale = isHurried ? 2 * scale : 1;
    double clusterScale = isHurried ? URGENT_CLUSTER_FACTOR * scale : 1;
    Arrival seed = seeds.get(source.task());

    var claims = new ArrayList<Claim>();
    claims.add(new Claim(Kind.INBOUND_MOVES, target, weight, scale));
    if (!isServing(target) && !isSaturated(owner) && !isCordoned(owner)) {
      claims.add(new Claim(Kind.INBOUND_SEEDS, target, 0, 1)); // Its state precedes its load.
    } else if (seedWeight > SMALL_WEIGHT && (seed == null || !seed.target.equals(target))) {
      claims.add(new Claim(Kind.INBOUND_SEEDS, target, seedWeight, urgentScale));
    }
    // A move that waits for its target's warm-up must not delay others.
    if (!isWarmingUp(target)) {
      claims.add(new Claim(Kind.OUTBOUND_MOVES, owner, weight, SOURCE_CAPACITY * urgentScale));
      if (seedWeight > SMALL_WEIGHT) {
        // Standbys cannot use the further 1.
        double capacity = clusterScale * (computeCapacity(WORKERS_PER_SEED) + 1);
        claims.add(new Claim(Kind.CLUSTER_SEEDS, null, seedWeight, capacity));
      } else if (sharedWeight > SMALL_WEIGHT) {
        double capacity = clusterScale * computeCapacity(WORKERS_PER_HANDOVER);
        claims.add(new Claim(Kind.CLUSTER_HANDOVERS, null, sharedWeight, capacity));
      }
    }
    if (!tryAddClaims(claims)) {
      return false;
    }
    releaseClaims(seeds.remove(source.task()));
    Absorption absorption = Absorption.WARM;
    if (isIdle && Math.max(weight, sharedWeight) <= SMALL_WEIGHT) {
      absorption = Absorption.NONE;
    } else if (isFirstOfChain || (isNew(target) && !isUrgent)) {
      absorption = Absorption.COLD;
    }
    moves.put(source.task(), new Arrival(target, claims, absorption, null));
    return true;
  }

  /** Counts the seed of a standby until {@link #endSeed}, if all limits admit it. */
  boolean tryStartSeed(Route source, Incarnation holder, SeedPurpose purpose) {
    Incarnation owner = source.owner();
    boolean isLarge = hasLargeSeed(source);
    boolean isRelocation = purpose == SeedPurpose.RELOCATION;
    if (purpose.settlingNanos > 0
        && (((isLarge || isRelocation) && !isSettled(holder, purpose.settlingNanos))
            || (isLarge && !isSettled(owner, purpose.settlingNanos)))) {
      return false;
    }
    double minWeight = minMoveWeight / 2;
    double weight = Math.max(minWeight, computeSeedWeight(source));
    boolean isPreparation = purpose == SeedPurpose.PREPARATION;
    var claims = new ArrayList<Claim>();
    claims.add(
        new Claim(
            Kind.INBOUND_SEEDS, holder, weight, isPreparation ? Double.POSITIVE_INFINITY : 1));
    claims.add(
        new Claim(
            Kind.OUTBOUND_SEEDS, owner, isPreparation ? minWeight / 2 : weight, SOURCE_CAPACITY));
    if (isLarge && !isPreparation) {
      double capacity = computeCapacity(isRelocation ? WORKERS_PER_RELOCATION : WORKERS_PER_SEED);
      claims.add(new Claim(Kind.CLUSTER_SEEDS, null, weight, capacity));
    }
    if (!tryAddClaims(claims)) {
      return false;
    }
    long expiryNanos =
        loop.getNanoTime() + (isPreparation ? MAX_PREPARATION_NANOS : MAX_SEED_NANOS);
    Absorption absorption = isLarge && !isPreparation ? Absorption.WARM : Absorption.NONE;
    var arrival = new Arrival(holder, claims, absorption, expiryNanos);
    releaseClaims(seeds.put(source.task(), arrival));
    return true;
  }

  void endMove(TaskId task) {
    startAbsorption(moves.remove(task));
  }

  /** Ends the seed of {@code task}, if that goes to {@code holder}. */
  void endSeed(TaskId task, Incarnation holder) {
    Arrival seed = seeds.get(task);
    if (seed != null && seed.target.equals(holder)) {
      startAbsorption(seeds.remove(task));
    }
  }

  private void startAbsorption(@Nullable Arrival arrival) {
    if (arrival != null && arrival.absorption != Absorption.NONE) {
      endedArrivals
          .computeIfAbsent(arrival.target, _ -> new ArrayList<>())
          .add(new EndedArrival(arrival, loop.getNanoTime()));
    } else {
      releaseClaims(arrival);
    }
  }

  /** Returns whether any arrival at {@code target} had ended {@code ageNanos} ago. */
  private boolean releaseArrivals(Incarnation target, ToLongFunction<Absorption> ageNanos) {
    List<EndedArrival> ended = endedArrivals.remove(target);
    if (ended == null) {
      return false;
    }
    for (EndedArrival each : ended) {
      if (hasElapsed(each.endNanos, ageNanos.applyAsLong(each.arrival.absorption))) {
        releaseClaims(each.arrival);
      } else {
        endedArrivals.computeIfAbsent(target, _ -> new ArrayList<>()).add(each);
      }
    }
    return endedArrivals.getOrDefault(target, List.of()).size() < ended.size();
  }

  private boolean tryAddClaims(List<Claim> claims) {
    for (Claim claim : claims) {
      if (weights.getOrDefault(claim.counter, 0.0) + claim.weight > claim.capacity + 1e-6) {
        return false;
      }
    }
    claims.forEach(claim -> addWeight(claim.counter, claim.weight));
    return true;
  }

  private void releaseClaims(@Nullable Arrival arrival) {
    if (arrival != null) {
      arrival.claims.forEach(claim -> addWeight(claim.counter, -claim.weight));
    }
  }

  private void addWeight(Counter counter, double weight) {
    if (weights.merge(counter, weight, Double::sum) < 1e-9) {
      weights.remove(counter);
    }
  }

  private double computeCapacity(double workersPerArrival) {
    return Math.max(1, workerCount / workersPerArrival);
  }

  private double computeSeedWeight(Route route) {
    TaskReport report = reports.getLatestTaskReport(route);
    return report == null
        ? 0
        : Math.min(1, (report.cachedBytes() + report.footprint().indexBytes()) / LARGE_SEED_BYTES);
  }

  private double computeLoadWeight(Route route, Incarnation target) {
    WorkerReport report = reports.getWorkerReport(target);
    int coreCount = report == null ? 1 : Math.max(1, report.coreCount());
    return Math.min(1, reports.getTaskLoad(route.task()) / coreCount / LARGE_TASK_LOAD);
  }

  /** A report covers about a second. */
  private double computeIngressWeight(Route route) {
    TaskReport report = reports.getLatestTaskReport(route);
    return report == null ? 0 : Math.min(1, report.ingressRecords() / LARGE_INGRESS_RATE);
  }

  private double computeDrainScale(Incarnation owner) {
    if (!isCordoned(owner)) {
      return 1;
    }
    long nowNanos = loop.getNanoTime();
    long startNanos = drainStartNanos.computeIfAbsent(owner, _ -> nowNanos);
    return 1 + (double) (nowNanos - startNanos) / DRAIN_STEP_NANOS;
  }

  private boolean isCordoned(Incarnation worker) {
    return !membership.isFenced(worker) && membership.isCordoned(worker.node());
  }

  private boolean isSettled(Incarnation worker, long settlingNanos) {
    Long taskNanos = lastTaskNanos.get(worker);
    return !isSaturated(worker)
        && !weights.containsKey(new Counter(Kind.INBOUND_MOVES, worker))
        && (taskNanos == null || hasElapsed(taskNanos, settlingNanos));
  }

  private boolean isSaturated(Incarnation worker) {
    WorkerReport report = reports.getWorkerReport(worker);
    return report != null && report.showsSaturation();
  }

  /** Such a worker reports empty intervals. It receives state, but runs no task yet. */
  private boolean isWarmingUp(Incarnation worker) {
    WorkerReport report = reports.getWorkerReport(worker);
    return report != null && report.intervalNanos() == 0;
  }

  private boolean hasElapsed(@Nullable Long startNanos, long durationNanos) {
    return startNanos != null && loop.getNanoTime() - startNanos >= durationNanos;
  }
}
