package dev.ebb.coordinator;

import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.control.Route;
import dev.ebb.cluster.control.TaskReport;
import dev.ebb.cluster.control.WorkerReport;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.coordinator.ArrivalLedger.Absorption;
import dev.ebb.coordinator.ArrivalLedger.Arrival;
import dev.ebb.coordinator.ArrivalLedger.Claim;
import dev.ebb.coordinator.ArrivalLedger.Kind;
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

  /** A seed takes seconds, and each worker of a small cluster has many standbys. */
  private static final double MIN_SEED_CAPACITY = 3;

  /** The moves from a worker with a higher load are urgent, and it has absorbed no arrival. */
  private static final double BUSY_LOAD = 0.8;

  private static final double URGENT_WORKER_FACTOR = 2;
  private static final double URGENT_CLUSTER_FACTOR = 4;

  /** An operator's drain can have a deadline, so its capacities rise by 1 in this time. */
  private static final long DRAIN_STEP_NANOS = Duration.ofSeconds(3).toNanos();

  /** An arrival that takes longer is stalled, or so slow that it costs little. */
  private static final Duration TIMEOUT = Duration.ofSeconds(15);

  /** The longest time that a worker's first task waits for the seeds of its other tasks. */
  private static final Duration PREPARATION_TIMEOUT = Duration.ofSeconds(5);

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

  /** The weight of a move for its two workers, and those of its parts for the cluster. */
  private record MoveWeights(double move, double seed, double handover) {}

  private final EventLoop loop;
  private final Membership membership;
  private final OwnershipTable ownerships;
  private final Reports reports;
  private final ArrivalLedger ledger;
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
    ledger = new ArrivalLedger(loop);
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
    ledger.releaseOverdueArrivals();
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
    // The compiler may only fill idle time, but the code is still slow while it does.
    boolean isCompiling = report.getTotalLoad() > BUSY_LOAD;
    return !isBusy(worker)
        && ledger.releaseArrivals(
            worker, each -> each == Absorption.COLD && isCompiling ? each.maxNanos : each.minNanos);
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
    boolean isUrgent = isCordoned(owner) || isBusy(owner);
    if (isUrgent) {
      // The source needs relief, so it does not wait for the target's compiler.
      long ageNanos = isBusy(target) ? Absorption.WARM.maxNanos : Absorption.COLD.minNanos;
      ledger.releaseArrivals(target, _ -> ageNanos);
    } else if (isWarmingUp(target)) {
      return false; // A move would end the warm-up.
    }
    boolean isIdle =
        Math.max(reports.getWorkerLoad(owner), reports.getWorkerLoad(target)) <= IDLE_LOAD;
    boolean isFirstOfChain =
        !isIdle && !compiledChains.getOrDefault(target, Set.of()).contains(source.task().chain());
    double seedWeight = needsSeed && isServing(target) ? computeSeedWeight(source) : 0;
    double loadWeight = computeLoadWeight(source, target);
    var weights =
        new MoveWeights(
            isFirstOfChain ? 1 : Math.max(minMoveWeight, Math.max(seedWeight, loadWeight)),
            seedWeight,
            Math.max(loadWeight, computeIngressWeight(source)));
    Absorption absorption = Absorption.WARM;
    if (isIdle && Math.max(weights.move, weights.handover) <= SMALL_WEIGHT) {
      absorption = Absorption.NONE;
    } else if (isFirstOfChain || (isNew(target) && !isUrgent)) {
      absorption = Absorption.COLD;
    }
    // New workers must take their share before the load that they were added for.
    List<Claim> claims = listMoveClaims(source, target, weights, isUrgent || isNew(target));
    return ledger.tryStartArrival(
        source.task(), new Arrival(target, /* isMove= */ true, claims, absorption, TIMEOUT));
  }

  private List<Claim> listMoveClaims(
      Route source, Incarnation target, MoveWeights weights, boolean isHurried) {
    Incarnation owner = source.owner();
    double scale = computeDrainScale(owner);
    double workerScale = isHurried ? URGENT_WORKER_FACTOR * scale : 1;
    double clusterScale = isHurried ? URGENT_CLUSTER_FACTOR * scale : 1;
    boolean hasLargeSeed = weights.seed > SMALL_WEIGHT;
    var claims = new ArrayList<Claim>();
    claims.add(new Claim(Kind.INBOUND_MOVES, target, weights.move, scale));
    if (!isServing(target) && !isSaturated(owner) && !isCordoned(owner)) {
      claims.add(new Claim(Kind.INBOUND_SEEDS, target, 0, 1)); // Its state precedes its load.
    } else if (hasLargeSeed && !ledger.hasArrival(source.task(), target, /* isMove= */ false)) {
      claims.add(new Claim(Kind.INBOUND_SEEDS, target, weights.seed, workerScale));
    }
    if (isWarmingUp(target)) {
      return claims; // A move that waits for its target must not delay others.
    }
    claims.add(new Claim(Kind.OUTBOUND_MOVES, owner, weights.move, SOURCE_CAPACITY * workerScale));
    if (hasLargeSeed) {
      // Standbys cannot use the further 1.
      double capacity = clusterScale * (computeSeedCapacity() + 1);
      claims.add(new Claim(Kind.CLUSTER_SEEDS, null, weights.seed, capacity));
    } else if (weights.handover > SMALL_WEIGHT) {
      double capacity = clusterScale * computeCapacity(WORKERS_PER_HANDOVER);
      claims.add(new Claim(Kind.CLUSTER_HANDOVERS, null, weights.handover, capacity));
    }
    return claims;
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
      double capacity =
          isRelocation ? computeCapacity(WORKERS_PER_RELOCATION) : computeSeedCapacity();
      claims.add(new Claim(Kind.CLUSTER_SEEDS, null, weight, capacity));
    }
    Absorption absorption = isLarge && !isPreparation ? Absorption.WARM : Absorption.NONE;
    Duration timeout = isPreparation ? PREPARATION_TIMEOUT : TIMEOUT;
    return ledger.tryStartArrival(
        source.task(), new Arrival(holder, /* isMove= */ false, claims, absorption, timeout));
  }

  void endMove(TaskId task, Incarnation target) {
    ledger.endArrival(task, target, /* isMove= */ true);
  }

  /** Ends the seed of {@code task}, if that goes to {@code holder}. */
  void endSeed(TaskId task, Incarnation holder) {
    ledger.endArrival(task, holder, /* isMove= */ false);
  }

  private double computeCapacity(double workersPerArrival) {
    return Math.max(1, workerCount / workersPerArrival);
  }

  private double computeSeedCapacity() {
    return Math.max(MIN_SEED_CAPACITY, computeCapacity(WORKERS_PER_SEED));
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
        && !ledger.hasWeight(Kind.INBOUND_MOVES, worker)
        && (taskNanos == null || hasElapsed(taskNanos, settlingNanos));
  }

  private boolean isBusy(Incarnation worker) {
    return isSaturated(worker) || reports.getWorkerLoad(worker) > BUSY_LOAD;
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
