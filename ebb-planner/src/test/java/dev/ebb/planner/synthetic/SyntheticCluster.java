package dev.ebb.planner.synthetic;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.Relays;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.control.WorkerReport;
import dev.ebb.planner.CapacityEstimate;
import dev.ebb.planner.ClusterSnapshot;
import dev.ebb.planner.CostTerm;
import dev.ebb.planner.Numerics;
import dev.ebb.planner.Plan;
import dev.ebb.planner.Planner;
import dev.ebb.planner.RateHistory;
import dev.ebb.planner.ScalingPolicy;
import dev.ebb.planner.WorkerSlot;
import dev.ebb.planner.control.CostBasedPlanner;
import dev.ebb.planner.schedule.ArrivalLimits;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.IntToDoubleFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A fluid model of a cluster that carries out a planner's plans, in steps of one second. Workers
 * take time to start and run cold code, moves take time and CPU, machines vary, and records queue.
 */
public final class SyntheticCluster {
  public static final int PROVISIONING_SECONDS = 10;
  public static final long DISK_BYTES = 25L << 30;

  private static final int COORDINATOR_COUNT = 3;
  private static final int WARM_UP_SECONDS = 8;
  private static final int RELEASE_SECONDS = 4;
  private static final double SHED_SECONDS = 0.6;
  private static final double MAX_SHED_TARGET_LOAD = 0.9;
  static final int MAX_MIGRATIONS_PER_WORKER = 3;

  public final SortedMap<NodeId, SyntheticWorker> workers = new TreeMap<>();
  public Workload workload;
  public ScalingPolicy policy;

  /** The highest rate that something other than the workers' CPUs allows, such as the store. */
  public double externalRateLimit = Double.POSITIVE_INFINITY;

  public boolean isMigrationEnabled = true;

  /** Whether an overloaded worker sheds tasks to their standbys, without the planner. */
  public boolean isSheddingEnabled = true;

  /** The time between the starts of workers that were requested together. */
  public int startIntervalSeconds;

  private final Platform platform;
  private final Random random;
  private final List<SyntheticTask> tasks = new ArrayList<>();
  private final Deque<Integer> startSeconds = new ArrayDeque<>();
  private final SyntheticProducer producer = new SyntheticProducer();
  private final SyntheticStandbys standbys = new SyntheticStandbys();
  private int seconds;
  private final ArrivalLimits limits =
      new ArrivalLimits(() -> seconds * 1_000_000_000L, _ -> false, List.of());
  private Planner planner;
  private Plan plan;
  private RateHistory rateHistory = RateHistory.EMPTY;
  private Map<String, Double> recordedCosts = Map.of();
  private long planningNanos;
  private int nextNodeId;

  /** Starts {@code minWorkers} cold workers, of which up to three are coordinators. */
  public SyntheticCluster(
      Workload workload, Platform platform, int minWorkers, int maxWorkers, long seed) {
    this.workload = workload;
    this.platform = platform;
    policy = createPolicy(minWorkers, maxWorkers);
    random = new Random(seed);
    for (int chain = 0; chain < workload.chains().size(); chain++) {
      double[] weights =
          random.doubles(workload.chains().get(chain).shardCount(), 0.8, 1.2).toArray();
      double totalWeight = Arrays.stream(weights).sum();
      for (int shard = 0; shard < weights.length; shard++) {
        tasks.add(new SyntheticTask(new TaskId(chain, shard), weights[shard] / totalWeight));
      }
    }
    IntStream.range(0, minWorkers).forEach(index -> addWorker(index < COORDINATOR_COUNT));
    replaceLeader();
    executePlan();
    tasks.forEach(task -> task.remainingSeedSeconds = 0); // There is no state yet.
  }

  /**
   * Warms up {@code workerCount} workers, and leaves the count to the planner for {@code seconds}.
   */
  public static SyntheticCluster createSettled(
      Workload workload, Platform platform, int workerCount, double rate, int seconds, long seed) {
    var cluster = new SyntheticCluster(workload, platform, workerCount, workerCount, seed);
    cluster.runAtRate(30, rate);
    cluster.policy = createPolicy(3, 36);
    cluster.runAtRate(seconds, rate);
    return cluster;
  }

  public static ScalingPolicy createPolicy(int minWorkers, int maxWorkers) {
    return new ScalingPolicy(
        minWorkers, maxWorkers, Duration.ofMillis(300), Duration.ofSeconds(PROVISIONING_SECONDS));
  }

  public void replaceLeader() {
    replaceLeader(Set.of());
  }

  public void replaceLeader(Set<CostTerm> omittedTerms) {
    planner = new CostBasedPlanner(workload.createDeployment(), omittedTerms);
  }

  public SyntheticWorker getWorker(int nodeId) {
    return workers.get(new NodeId(nodeId));
  }

  public Plan getPlan() {
    return plan;
  }

  public SortedMap<TaskId, NodeId> getPlacement() {
    return mapTasks(task -> task.owner);
  }

  public SortedMap<TaskId, NodeId> getReadyStandbys() {
    return mapTasks(task -> task.remainingSeedSeconds > 0 ? null : task.standby);
  }

  private void requestWorker() {
    int earliestSeconds =
        startSeconds.isEmpty() ? 0 : startSeconds.getLast() + startIntervalSeconds;
    startSeconds.addLast(Math.max(earliestSeconds, seconds + PROVISIONING_SECONDS + 1));
  }

  private void joinWorker() {
    addWorker(false);
    workers.lastEntry().getValue().warmUpSeconds = WARM_UP_SECONDS;
  }

  public void failWorker(NodeId node) {
    SyntheticWorker worker = workers.remove(node);
    for (SyntheticTask task : tasks) {
      if (task.owner == worker || task.migrationTarget == worker) {
        endMigration(task);
      }
      if (task.standby == worker) {
        task.standby = null;
      }
    }
    worker.tasks.forEach(task -> task.owner = null);
  }

  /** Gives {@code hotTask} the fraction {@code share} of its chain's records. */
  public void concentrateRecords(TaskId hotTask, double share) {
    int otherCount = workload.chains().get(hotTask.chain()).shardCount() - 1;
    tasks.stream()
        .filter(task -> task.id.chain() == hotTask.chain())
        .forEach(task -> task.share = task.id.equals(hotTask) ? share : (1 - share) / otherCount);
  }

  public Run runAtRate(int durationSeconds, double offeredRate) {
    return runProfile(durationSeconds, _ -> offeredRate);
  }

  /** Runs with the offered rate as a function of the seconds since this call. */
  public Run runProfile(int durationSeconds, IntToDoubleFunction offeredRate) {
    var steps = new ArrayList<Run.Step>();
    for (int second = 0; second < durationSeconds; second++) {
      steps.add(runStep(offeredRate.applyAsDouble(second) * (1 + 0.01 * random.nextGaussian())));
    }
    return new Run(steps);
  }

  /** Returns a plan without carrying it out. */
  public Plan requestPlan() {
    ClusterSnapshot snapshot = createSnapshot();
    long startNanos = System.nanoTime();
    Plan nextPlan = planner.plan(seconds * 1_000_000_000L, snapshot, policy);
    planningNanos = System.nanoTime() - startNanos;
    return nextPlan;
  }

  public CapacityEstimate estimateCapacity(double rate) {
    return planner.estimateCapacity(rate).orElseThrow();
  }

  private ClusterSnapshot createSnapshot() {
    List<WorkerSlot> slots =
        workers.values().stream()
            .map(
                worker ->
                    new WorkerSlot(
                        worker.node,
                        1L << 30,
                        DISK_BYTES,
                        !worker.isCoordinator,
                        worker.isDraining))
            .toList();
    return new ClusterSnapshot(
        slots,
        startSeconds.size(),
        getPlacement(),
        mapTasks(task -> task.migrationTarget),
        getReadyStandbys(),
        rateHistory,
        recordedCosts);
  }

  private SortedMap<TaskId, NodeId> mapTasks(
      Function<SyntheticTask, @Nullable SyntheticWorker> toWorker) {
    var nodes = new TreeMap<TaskId, NodeId>();
    for (SyntheticTask task : tasks) {
      SyntheticWorker worker = toWorker.apply(task);
      if (worker != null) {
        nodes.put(task.id, worker.node);
      }
    }
    return nodes;
  }

  private Run.Step runStep(double offeredRate) {
    seconds++;
    var conditions =
        new SyntheticWorker.Conditions(
            workload,
            platform,
            workload.computeRelativeRates(),
            workload.computeOutputShares(),
            Numerics.toSeconds(plan.flushInterval()));
    SyntheticStandbys.advanceSeeds(tasks, workers.values());
    double demand = offeredRate + producer.getBacklog();
    double rate = Math.min(demand, externalRateLimit);
    workers.values().forEach(worker -> worker.drawSpeed(platform));
    if (isSheddingEnabled && isMigrationEnabled) {
      for (SyntheticWorker worker : workers.values()) {
        shedTasks(worker, conditions, Math.min(offeredRate, externalRateLimit));
      }
    }
    for (SyntheticWorker worker : workers.values()) {
      rate = worker.limitRate(conditions, rate);
    }
    boolean isThrottled = rate < demand;
    long timestampMs = producer.sendRecords(offeredRate, rate);
    double lateFraction = isThrottled ? 1 : 0;
    for (SyntheticWorker worker : workers.values()) {
      boolean isWarmingUp = worker.isWarmingUp() && worker.tasks.isEmpty();
      WorkerReport report = worker.runSecond(conditions, rate, timestampMs, isThrottled);
      report = isWarmingUp ? WorkerReport.createEmpty(worker.coreCount) : report;
      planner.observe(worker.node, seconds * 1_000_000_000L, report);
      limits.recordReport(worker.getIncarnation(), report);
      lateFraction +=
          worker.computeLateFraction(conditions, Numerics.toSeconds(policy.latencyLimit()));
    }
    for (SyntheticTask task : tasks) {
      if (task.standby != null && task.remainingSeedSeconds <= 0) {
        limits.endSeed(task.id, task.standby.getIncarnation());
      }
    }
    List<Run.Move> moves = advanceMigrations();
    while (!startSeconds.isEmpty() && startSeconds.getFirst() <= seconds) {
      startSeconds.removeFirst();
      joinWorker();
    }
    executePlan();
    if (seconds % RateHistory.SAMPLE_INTERVAL.toSeconds() == 0) {
      rateHistory = rateHistory.addRate(1_000L * seconds, plan.explanation().inputRate());
      recordedCosts = plan.explanation().costs().toUnitCosts();
    }
    return new Run.Step(
        workers.size() + startSeconds.size(),
        Math.min(1, lateFraction),
        moves,
        rate,
        isThrottled,
        planningNanos);
  }

  /** Moves up to two tasks off {@code worker} within this second, if {@code rate} overloads it. */
  private void shedTasks(
      SyntheticWorker worker, SyntheticWorker.Conditions conditions, double rate) {
    for (int count = 0; count < 2 && worker.computeDemand(conditions, rate) > 1; count++) {
      double demand = worker.computeDemand(conditions, rate);
      Optional<SyntheticTask> shedTask =
          worker.tasks.stream()
              .filter(
                  task ->
                      task.standby != null
                          && task.remainingSeedSeconds <= 0
                          && task.migrationTarget == null)
              .filter(
                  task -> !task.standby.isDraining && task.standby.chainShares[task.id.chain()] > 0)
              .filter(
                  task ->
                      task.standby.getLoad() + demand / worker.tasks.size() <= MAX_SHED_TARGET_LOAD)
              .min(Comparator.comparingDouble(task -> task.standby.getLoad()));
      if (shedTask.isEmpty()) {
        return;
      }
      SyntheticTask task = shedTask.get();
      task.owner = task.standby;
      task.standby = worker;
      task.owner.migrationCount++;
      worker.migrationCount++;
      limits.recordRoutes(List.of(task.getRoute()));
      distributeTasks();
      worker.addBacklog(
          SHED_SECONDS * (demand - Math.max(1, worker.computeDemand(conditions, rate))));
    }
  }

  /** Returns the migrations that have ended. */
  private List<Run.Move> advanceMigrations() {
    var moves = new ArrayList<Run.Move>();
    for (SyntheticTask task : tasks) {
      if (task.migrationTarget != null
          && task.remainingSeedSeconds <= 0
          && !task.migrationTarget.isWarmingUp()) {
        moves.add(
            new Run.Move(
                task.id,
                task.owner.node,
                task.migrationTarget.node,
                task.hadStandby,
                !task.owner.isDraining && !task.migrationTarget.isNew()));
        task.standby = task.owner;
        task.owner = task.migrationTarget;
        endMigration(task);
        limits.recordRoutes(List.of(task.getRoute()));
        task.cacheMissFactor = task.getStateBytes(workload) > task.getHotBytes(workload) ? 1 : 0;
      }
    }
    return moves;
  }

  private void executePlan() {
    workers.values().stream()
        .filter(worker -> worker.isDraining && worker.emptySeconds > RELEASE_SECONDS)
        .toList()
        .forEach(worker -> failWorker(worker.node));
    plan = requestPlan();
    assertThat(plan.placement().size()).isEqualTo(tasks.size());
    for (NodeId node : plan.workersToRelease()) {
      assertThat(workers.get(node).isCoordinator).isFalse();
      workers.get(node).isDraining = true;
    }
    long activeCount = workers.values().stream().filter(worker -> !worker.isDraining).count();
    for (long count = activeCount + startSeconds.size(); count < plan.workerCount(); count++) {
      workers.values().stream()
          .filter(worker -> worker.isDraining)
          .findFirst()
          .ifPresentOrElse(worker -> worker.isDraining = false, this::requestWorker);
    }
    startMigrations();
    distributeTasks();
    standbys.placeStandbys(tasks, workers.values(), workload);
    countLinks();
  }

  private void endMigration(SyntheticTask task) {
    if (task.migrationTarget != null) {
      limits.endMove(task.id, task.migrationTarget.getIncarnation());
      task.migrationTarget = null;
    }
  }

  private void startMigrations() {
    limits.updateLimits(
        workers.values().stream().map(SyntheticWorker::getIncarnation).collect(Collectors.toSet()),
        tasks.size());
    var movingTasks = new ArrayList<SyntheticTask>();
    for (SyntheticTask task : tasks.reversed()) {
      SyntheticWorker target = getTarget(task);
      if (task.owner == null) {
        task.owner = target;
        task.standby = task.standby == target ? null : task.standby;
        limits.recordRoutes(List.of(task.getRoute()));
      } else if (isMigrationEnabled && task.owner != target && task.migrationTarget == null) {
        assertThat(target.isDraining).isFalse();
        movingTasks.add(task);
      }
    }
    // This is the order of the coordinator.
    movingTasks.sort(
        Comparator.<SyntheticTask, Boolean>comparing(task -> task.owner.isDraining)
            .thenComparingDouble(
                task -> task.owner.isDraining ? task.owner.tasks.size() : -task.owner.getLoad())
            .thenComparing(task -> task.standby != getTarget(task)));
    movingTasks.forEach(this::prepareMove);
    movingTasks.forEach(this::startMigration);
    workers.values().forEach(worker -> worker.migrationCount = 0);
    tasks.stream()
        .filter(task -> task.migrationTarget != null)
        .forEach(SyntheticCluster::countMigration);
  }

  private SyntheticWorker getTarget(SyntheticTask task) {
    return Objects.requireNonNull(workers.get(plan.placement().get(task.id)));
  }

  private void prepareMove(SyntheticTask task) {
    SyntheticWorker target = getTarget(task);
    if (task.standby != target
        && !limits.isServing(target.getIncarnation())
        && limits.tryStartSeed(
            task.getRoute(), target.getIncarnation(), ArrivalLimits.SeedPurpose.PREPARATION)) {
      SyntheticStandbys.startSeed(task, target, workload);
    }
  }

  private void startMigration(SyntheticTask task) {
    SyntheticWorker target = getTarget(task);
    boolean hasStandby = task.standby == target && task.remainingSeedSeconds <= 0;
    if (target.hasReported
        && limits.tryStartMove(task.getRoute(), target.getIncarnation(), !hasStandby)) {
      task.migrationTarget = target;
      task.hadStandby = task.standby == target;
      SyntheticStandbys.startSeed(task, target, workload);
    }
  }

  private static void countMigration(SyntheticTask task) {
    task.owner.migrationCount += task.migrationTarget.isWarmingUp() ? 0 : 1;
    task.migrationTarget.migrationCount++;
  }

  private void addWorker(boolean isCoordinator) {
    var node = new NodeId(nextNodeId++);
    workers.put(
        node,
        new SyntheticWorker(
            node,
            isCoordinator,
            workload.chains().size(),
            platform.noise(),
            new Random(random.nextLong())));
  }

  private void distributeTasks() {
    for (SyntheticWorker worker : workers.values()) {
      worker.emptySeconds =
          worker.tasks.isEmpty() && worker.migrationCount == 0 ? worker.emptySeconds + 1 : 0;
      worker.tasks.clear();
      Arrays.fill(worker.chainShares, 0);
    }
    for (SyntheticTask task : tasks) {
      task.owner.tasks.add(task);
      task.owner.chainShares[task.id.chain()] += task.share;
    }
  }

  private void countLinks() {
    boolean isRelayed = Relays.isRelayed(workers.size());
    for (SyntheticWorker worker : workers.values()) {
      if (isRelayed) {
        int dimensions = workers.size() <= 121 ? 2 : 4;
        worker.peerCount = 0;
        worker.linkCount =
            (int) (2 * dimensions * (Math.pow(workers.size(), 1.0 / dimensions) - 1));
      } else {
        worker.peerCount = countWorkers(other -> sendsHandoffs(worker, other));
        worker.linkCount = worker.peerCount + countWorkers(other -> sendsHandoffs(other, worker));
      }
    }
  }

  private int countWorkers(Predicate<SyntheticWorker> condition) {
    return (int) workers.values().stream().filter(condition).count();
  }

  private boolean sendsHandoffs(SyntheticWorker source, SyntheticWorker target) {
    return source != target
        && IntStream.range(0, source.chainShares.length)
            .filter(chain -> source.chainShares[chain] > 0)
            .anyMatch(
                chain ->
                    workload.chains().get(chain).selectivities().keySet().stream()
                        .anyMatch(next -> target.chainShares[next] > 0));
  }
}
