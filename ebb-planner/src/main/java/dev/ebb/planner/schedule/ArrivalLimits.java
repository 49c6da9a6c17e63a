package dev.ebb.planner.schedule;

import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.control.Route;
import dev.ebb.cluster.control.TaskReport;
import dev.ebb.cluster.control.WorkerReport;
import dev.ebb.planner.Tuning;
import dev.ebb.planner.schedule.ArrivalLedger.Arrival;
import dev.ebb.planner.schedule.ArrivalLedger.Claim;
import dev.ebb.planner.schedule.ArrivalLedger.Kind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/**
 * Paces the arrivals, which are the moves of tasks and the seeds of standbys. A worker admits moves
 * while its reported load has room for them, and the cluster within a window that failures narrow.
 * See journal/decisions/arrival-limits.md.
 */
public final class ArrivalLimits {
  /** The load of an arriving task, relative to its execution. It also has a queue and clients. */
  private static final double WARM_LOAD_FACTOR = 2;

  /** The same on a worker that is new, or new to the task's chain. */
  private static final double COLD_LOAD_FACTOR = 3;

  /** The load of compiling a chain, which its first task brings. */
  private static final double COMPILER_LOAD = 0.3;

  /** The load of a handover, whatever the task. */
  private static final double HANDOVER_LOAD = 0.025;

  /** A worker without room admits this much at a time, or one task, if a move cannot wait. */
  private static final double MIN_ROOM = 0.1;

  /** Even such a worker can get its share of small tasks in this many rounds. */
  private static final int MAX_ROUND_COUNT = 8;

  /** A seed has the weight 1 from this size of the cached rows and the indexes. */
  private static final double LARGE_SEED_BYTES = 8 << 20;

  /** A seed of at most this weight is small. */
  private static final double SMALL_SEED_WEIGHT = 0.25;

  // The weights of the seeds of standbys. Those of moves may raise each sum by as much again.
  private static final double HOLDER_SEED_CAPACITY = 1;
  private static final double OWNER_SEED_CAPACITY = 2;

  private static final double WORKERS_PER_SEED = 3;
  private static final double WORKERS_PER_RELOCATION = 16;

  /** A seed takes seconds, and each worker of a small cluster has many standbys. */
  private static final double MIN_CLUSTER_SEED_CAPACITY = 3;

  /** The moves in progress from one worker. One that needs relief has twice as many. */
  private static final double SOURCE_CAPACITY = 4;

  // The window, which is the number of moves in progress in the cluster.
  private static final double MIN_WINDOW = 2;
  private static final double SMALL_CLUSTER_WINDOW = 16;
  private static final double WORKERS_PER_MOVE = 4;
  private static final double WINDOW_GROWTH_PER_MOVE = 0.125;

  /**
   * An operator's drain can have a deadline, so its capacities rise by their value in this time.
   */
  private static final Duration DRAIN_STEP = Duration.ofSeconds(3);

  /** After this time, a busy worker admits moves from less busy ones, so that every plan ends. */
  private static final Duration BUSY_TIMEOUT = Duration.ofSeconds(10);

  /** An arrival that takes longer is stalled, or so slow that it costs little. */
  private static final Duration TIMEOUT = Duration.ofSeconds(15);

  /** The longest time that a worker's first task waits for the seeds of its other tasks. */
  private static final Duration PREPARATION_TIMEOUT = Duration.ofSeconds(5);

  /** For this time after its first task, a worker still compiles code. */
  private static final Duration NEW_WORKER_TIME = Duration.ofSeconds(30);

  /** Why a standby is seeded. */
  public enum SeedPurpose {
    /** The task will move to the holder, which has no task yet. */
    PREPARATION(Duration.ZERO),
    /** The task has needed another standby for a long time. */
    OVERDUE_REPLACEMENT(Duration.ZERO),
    REPLACEMENT(Duration.ofSeconds(3)),
    /** The task has a standby, but another holder is better. */
    RELOCATION(Duration.ofSeconds(10));

    /** For this time, the owner and the holder must have received no task. */
    private final Duration settlingTime;

    SeedPurpose(Duration settlingTime) {
      this.settlingTime = settlingTime;
    }
  }

  /** The cores that a task executes for, and the weight of its seed. */
  private record TaskSize(double coreCount, double seedWeight) {
    static final TaskSize UNKNOWN = new TaskSize(0, 0);
  }

  private final LongSupplier nanoClock;
  private final Predicate<Incarnation> isCordoned;
  private final ArrivalLedger ledger = new ArrivalLedger();
  private final Map<Incarnation, WorkerActivity> workers = new HashMap<>();
  private final Map<TaskId, TaskSize> taskSizes = new HashMap<>();
  private int workerCount = 1;

  /** The factor by which the least weights fall where workers have very many tasks. */
  private double smallTaskFactor = 1;

  /** The moves that failures have taken from the window. */
  private double windowReduction;

  private long reductionNanos;

  /**
   * Creates the limits of a cluster whose tasks have long had {@code routes}.
   *
   * @param isCordoned whether an operator drains a worker
   */
  public ArrivalLimits(
      LongSupplier nanoClock, Predicate<Incarnation> isCordoned, List<Route> routes) {
    this.nanoClock = nanoClock;
    this.isCordoned = isCordoned;
    reductionNanos = nanoClock.getAsLong();
    recordRoutes(routes, reductionNanos - NEW_WORKER_TIME.toNanos());
  }

  /** Follows the size of the cluster, and stops counting the arrivals that are overdue. */
  public void updateLimits(Set<Incarnation> runningWorkers, int taskCount) {
    workers.keySet().retainAll(runningWorkers);
    workerCount = Math.max(1, runningWorkers.size());
    double roundCount = HANDOVER_LOAD * taskCount / workerCount / MIN_ROOM;
    smallTaskFactor = MAX_ROUND_COUNT / Math.max(MAX_ROUND_COUNT, roundCount);
    ledger.releaseOverdueArrivals(nanoClock.getAsLong());
  }

  /** Notes that the owners of {@code routes} have just received their tasks, in any way. */
  public void recordRoutes(List<Route> routes) {
    recordRoutes(routes, nanoClock.getAsLong());
  }

  private void recordRoutes(List<Route> routes, long nanos) {
    routes.forEach(route -> getWorker(route.owner()).addTask(route.task().chain(), nanos));
  }

  /** Returns whether {@code report} replaces the estimated load of a move to {@code worker}. */
  public boolean recordReport(Incarnation worker, WorkerReport report) {
    for (TaskReport task : report.tasks()) {
      taskSizes.put(
          task.task(),
          new TaskSize(
              (double) task.executionNanos() / Math.max(1, report.intervalNanos()),
              Math.min(
                  1, (task.cachedBytes() + task.footprint().indexBytes()) / LARGE_SEED_BYTES)));
    }
    return getWorker(worker).addReport(report, nanoClock.getAsLong());
  }

  public boolean isServing(Incarnation worker) {
    return getWorker(worker).hasTasks();
  }

  /** Returns whether {@code worker} has had tasks only for a short time, or none. */
  public boolean isNew(Incarnation worker) {
    return !getWorker(worker).hasHadTasksFor(NEW_WORKER_TIME, nanoClock.getAsLong());
  }

  public boolean hasLargeSeed(TaskId task) {
    return getSize(task).seedWeight > SMALL_SEED_WEIGHT;
  }

  /**
   * Counts a move until {@link #endMove}, if all limits admit it.
   *
   * @param needsSeed whether {@code target} lacks a ready standby of the task
   */
  public boolean tryStartMove(Route route, Incarnation target, boolean needsSeed) {
    long nowNanos = nanoClock.getAsLong();
    Incarnation owner = route.owner();
    WorkerActivity source = getWorker(owner);
    WorkerActivity receiver = getWorker(target);
    boolean isDrained = isCordoned.test(owner);
    boolean isUrgent = isDrained || source.isBusy();
    boolean mustWait =
        receiver.isWarmingUp()
            // One move ends the warm-up.
            ? !isUrgent || ledger.getWeight(Kind.INBOUND_LOAD, target) > 0
            : receiver.isBusy()
                && !isDrained
                && source.getLoad() < receiver.getLoad()
                && !receiver.hasBeenBusyFor(BUSY_TIMEOUT, nowNanos);
    if (mustWait) {
      return false;
    }
    double scale = 1 + (double) source.trackDrain(isDrained, nowNanos) / DRAIN_STEP.toNanos();
    var claims = new ArrayList<Claim>();
    claims.add(claimLoad(route.task(), target, isUrgent, scale));
    boolean startsLargeSeed =
        needsSeed
            && hasLargeSeed(route.task())
            && !ledger.hasArrival(route.task(), target, /* isMove= */ false);
    if (!receiver.hasTasks() && !source.isSaturated() && !isDrained) {
      // Its state precedes its load.
      claims.add(new Claim(Kind.INBOUND_SEEDS, target, 0, HOLDER_SEED_CAPACITY));
    } else if (startsLargeSeed) {
      double weight = getSize(route.task()).seedWeight;
      claims.add(new Claim(Kind.INBOUND_SEEDS, target, weight, 2 * scale * HOLDER_SEED_CAPACITY));
      claims.add(new Claim(Kind.OUTBOUND_SEEDS, owner, weight, 2 * scale * OWNER_SEED_CAPACITY));
    }
    double sourceCapacity = (isUrgent ? 2 : 1) * SOURCE_CAPACITY;
    // A move that waits for its target must not delay others.
    if (!receiver.isWarmingUp()) {
      claims.add(
          new Claim(Kind.OUTBOUND_MOVES, owner, 1, scale * sourceCapacity / smallTaskFactor));

      claims.add(new Claim(Kind.CLUSTER_MOVES, null, 1, scale * computeWindow()));
    }
    return ledger.tryStartArrival(
        route.task(), new Arrival(target, /* isMove= */ true, claims, nowNanos, TIMEOUT));
  }

  private Claim claimLoad(TaskId task, Incarnation target, boolean isUrgent, double scale) {
    WorkerActivity receiver = getWorker(target);
    double pendingLoad =
        ledger.getWeight(Kind.INBOUND_LOAD, target) + receiver.sumUnreportedLoads();
    boolean isChainCold = !receiver.hasRunChain(task.chain());
    double coreCount =
        getSize(task).coreCount
                * (isChainCold || isNew(target) ? COLD_LOAD_FACTOR : WARM_LOAD_FACTOR)
            + (isChainCold && pendingLoad == 0 ? COMPILER_LOAD : 0);
    double load = Math.max(smallTaskFactor * HANDOVER_LOAD, coreCount / receiver.getCoreCount());
    // The compiler yields to the tasks, which then stay slow for longer.
    double room =
        Tuning.MAX_LOAD - receiver.getLoad() - (isUrgent ? 0 : receiver.getCompilerLoad());
    double capacity =
        pendingLoad == 0
            ? Double.POSITIVE_INFINITY
            : scale * Math.max(MIN_ROOM, room) + (scale - 1) * load - receiver.sumUnreportedLoads();
    return new Claim(Kind.INBOUND_LOAD, target, load, capacity);
  }

  /** Ends the move of {@code task} to {@code target}, whose load counts until it is reported. */
  public void endMove(TaskId task, Incarnation target) {
    Arrival move = ledger.endArrival(task, target, /* isMove= */ true);
    if (move != null) {
      getWorker(target).addArrivedLoad(move.sumWeights(Kind.INBOUND_LOAD), nanoClock.getAsLong());

      windowReduction = Math.max(0, windowReduction - WINDOW_GROWTH_PER_MOVE);
    }
  }

  /**
   * Ends a move that has failed. That halves the window, unless the move began under a wider one.
   *
   * @param isRepeated whether the task's previous move has failed too, which blames the task
   */
  public void abortMove(TaskId task, Incarnation target, boolean isRepeated) {
    Arrival move = ledger.endArrival(task, target, /* isMove= */ true);
    if (move != null && !isRepeated && move.startNanos() - reductionNanos >= 0) {
      windowReduction = computeMaxWindow() - Math.max(MIN_WINDOW, computeWindow() / 2);
      reductionNanos = nanoClock.getAsLong();
    }
  }

  /** Counts the seed of a standby until {@link #endSeed}, if all limits admit it. */
  public boolean tryStartSeed(Route route, Incarnation holder, SeedPurpose purpose) {
    Incarnation owner = route.owner();
    boolean isLarge = hasLargeSeed(route.task());
    boolean isRelocation = purpose == SeedPurpose.RELOCATION;
    if (purpose.settlingTime.isPositive()
        && (((isLarge || isRelocation) && !isSettled(holder, purpose.settlingTime))
            || (isLarge && !isSettled(owner, purpose.settlingTime)))) {
      return false;
    }
    double minWeight = smallTaskFactor * SMALL_SEED_WEIGHT / 2;
    double weight = Math.max(minWeight, getSize(route.task()).seedWeight);
    boolean isPreparation = purpose == SeedPurpose.PREPARATION;
    var claims = new ArrayList<Claim>();
    claims.add(
        new Claim(
            Kind.INBOUND_SEEDS,
            holder,
            weight,
            isPreparation ? Double.POSITIVE_INFINITY : HOLDER_SEED_CAPACITY));
    claims.add(
        new Claim(
            Kind.OUTBOUND_SEEDS,
            owner,
            isPreparation ? minWeight / 2 : weight,
            OWNER_SEED_CAPACITY));
    if (isLarge && !isPreparation) {
      double capacity =
          isRelocation
              ? Math.max(1, workerCount / WORKERS_PER_RELOCATION)
              : Math.max(MIN_CLUSTER_SEED_CAPACITY, workerCount / WORKERS_PER_SEED);
      claims.add(new Claim(Kind.CLUSTER_SEEDS, null, weight, capacity));
    }
    Duration timeout = isPreparation ? PREPARATION_TIMEOUT : TIMEOUT;
    return ledger.tryStartArrival(
        route.task(),
        new Arrival(holder, /* isMove= */ false, claims, nanoClock.getAsLong(), timeout));
  }

  /** Ends the seed of {@code task}, if that goes to {@code holder}. */
  public void endSeed(TaskId task, Incarnation holder) {
    ledger.endArrival(task, holder, /* isMove= */ false);
  }

  private double computeWindow() {
    return Math.max(MIN_WINDOW, computeMaxWindow() - windowReduction);
  }

  private double computeMaxWindow() {
    return Math.max(SMALL_CLUSTER_WINDOW, workerCount / WORKERS_PER_MOVE);
  }

  private boolean isSettled(Incarnation worker, Duration settlingTime) {
    WorkerActivity activity = getWorker(worker);
    return !activity.isSaturated()
        && ledger.getWeight(Kind.INBOUND_LOAD, worker) == 0
        && !activity.hasReceivedTaskWithin(settlingTime, nanoClock.getAsLong());
  }

  private TaskSize getSize(TaskId task) {
    return taskSizes.getOrDefault(task, TaskSize.UNKNOWN);
  }

  private WorkerActivity getWorker(Incarnation worker) {
    return workers.computeIfAbsent(worker, _ -> new WorkerActivity());
  }
}
