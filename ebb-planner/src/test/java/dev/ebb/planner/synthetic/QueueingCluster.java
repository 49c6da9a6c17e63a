package dev.ebb.planner.synthetic;

import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.control.CpuTime;
import dev.ebb.cluster.control.TaskReport;
import dev.ebb.cluster.control.WorkerReport;
import dev.ebb.cluster.metadata.Deployment;
import dev.ebb.cluster.metadata.Layout;
import dev.ebb.cluster.trace.TraceReport;
import dev.ebb.planner.ClusterSnapshot;
import dev.ebb.planner.Plan;
import dev.ebb.planner.Planner;
import dev.ebb.planner.ScalingPolicy;
import dev.ebb.planner.WorkerSlot;
import dev.ebb.planner.control.CostBasedPlanner;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;

/**
 * A closed loop of the planner and one-core workers, with one chain for each input. Unlike in a
 * {@link SyntheticCluster}, each task has its own queue, and admits a batch only if that is empty.
 */
public final class QueueingCluster {
  public static final int SHARD_COUNT = 12;

  private static final int PROVISIONING_SECONDS = 4;
  private static final double BASE_LOAD = 0.05;
  private static final long MAX_BATCH_RECORDS = 2_600;
  private static final long START_TIME_MS = 1_800_000_000_000L;

  /** One task, with its producer. */
  public static final class Shard {
    /** The records that the producer creates per second. */
    public double rate;

    public double recordSeconds;

    /** The timers' execution per second. */
    public double timerSeconds;

    /** The execution of the timers that are due. */
    public double overdueTimerSeconds;

    /** The records that wait in the producer. */
    public double unsentRecords;

    /** The producer sends at every multiple of this. */
    public int sendIntervalSeconds = 1;

    /** Maps the creation time of a batch's last record to the batch's latest timestamp. */
    public LongUnaryOperator toTimestampMs = LongUnaryOperator.identity();

    public boolean isStopped;
    public boolean isWaitingForStore;

    /** False for a task that waits for a lost log. */
    public boolean isAssignable = true;

    private final TaskId id;
    private long admittedRecords;
    private long queuedRecords;

    private Shard(TaskId id) {
      this.id = id;
    }

    private void admitBatch(int second) {
      unsentRecords += rate;
      overdueTimerSeconds += timerSeconds;
      boolean canAdmit = queuedRecords == 0 && second % sendIntervalSeconds == 0;
      admittedRecords = canAdmit ? Math.min(MAX_BATCH_RECORDS, (long) unsentRecords) : 0;
      unsentRecords -= admittedRecords;
      queuedRecords += admittedRecords;
    }

    private double computeRunnableSeconds() {
      return isStopped || isWaitingForStore
          ? 0
          : queuedRecords * recordSeconds + overdueTimerSeconds;
    }

    private TaskReport executeWork(int second, double cpuSeconds) {
      double runnableSeconds = computeRunnableSeconds();
      double fraction = runnableSeconds == 0 ? 0 : cpuSeconds / runnableSeconds;
      long processedRecords = Math.round(fraction * queuedRecords);
      queuedRecords -= processedRecords;
      overdueTimerSeconds *= 1 - fraction;
      long creationTimeMs =
          START_TIME_MS + Math.round(1e3 * (second - (rate == 0 ? 0 : unsentRecords / rate)));
      return new TaskReport(
          id,
          isStopped ? TaskReport.Phase.STOPPED : TaskReport.Phase.RUNNING,
          "",
          admittedRecords,
          admittedRecords == 0 ? 0 : toTimestampMs.applyAsLong(creationTimeMs),
          processedRecords,
          20 * admittedRecords,
          Math.round(1e9 * cpuSeconds),
          List.of(),
          queuedRecords,
          0,
          0,
          false,
          0);
    }
  }

  private final List<Shard> shards = new ArrayList<>();
  private final TreeSet<Integer> workerIds = new TreeSet<>(List.of(1));
  private final List<Integer> startSeconds = new ArrayList<>();
  private final Map<TaskId, NodeId> placement = new HashMap<>();
  private final Planner planner;
  private final ScalingPolicy policy;
  private int nextWorkerId = 2;
  private int second;

  /** Creates a cluster that starts with its minimum of one worker. */
  public QueueingCluster(int inputCount, int maxWorkers) {
    List<Deployment.ChainDescriptor> chains =
        IntStream.range(0, inputCount)
            .mapToObj(
                chain ->
                    new Deployment.ChainDescriptor(
                        List.of("input-" + chain), SHARD_COUNT, true, List.of()))
            .toList();
    for (int index = 0; index < inputCount * SHARD_COUNT; index++) {
      var id = new TaskId(index / SHARD_COUNT, index % SHARD_COUNT);
      shards.add(new Shard(id));
      placement.put(id, new NodeId(1));
    }
    planner =
        new CostBasedPlanner(
            Deployment.ofChains("queueing", chains)
                .withLayout(new Layout(1, chains, List.of(), List.of())));
    policy =
        new ScalingPolicy(
            1, maxWorkers, Duration.ofMillis(300), Duration.ofSeconds(PROVISIONING_SECONDS));
  }

  public List<Shard> listShards(int input) {
    return shards.subList(input * SHARD_COUNT, (input + 1) * SHARD_COUNT);
  }

  /** Spreads {@code rate} evenly over the shards of {@code input}. */
  public void setLoad(int input, double rate, double recordSeconds) {
    for (Shard shard : listShards(input)) {
      shard.rate = rate / SHARD_COUNT;
      shard.recordSeconds = recordSeconds;
    }
  }

  /** Returns the execution time of the queued records and the overdue timers of all tasks. */
  public double sumRunnableSeconds() {
    return shards.stream().mapToDouble(Shard::computeRunnableSeconds).sum();
  }

  /** Runs for {@code durationSeconds}, and returns the plan of each second. */
  public List<Plan> runSeconds(int durationSeconds) {
    var plans = new ArrayList<Plan>();
    while (plans.size() < durationSeconds) {
      second++;
      long nowNanos = second * 1_000_000_000L;
      for (int id : workerIds) {
        planner.observe(new NodeId(id), nowNanos, runWorker(new NodeId(id)));
      }
      while (!startSeconds.isEmpty() && startSeconds.getFirst() <= second) {
        startSeconds.removeFirst();
        workerIds.add(nextWorkerId++);
      }
      plans.add(planner.plan(nowNanos, createSnapshot(), policy));
      executePlan(plans.getLast());
    }
    return plans;
  }

  /** Gives the runnable tasks of {@code node} equal time slices. */
  private WorkerReport runWorker(NodeId node) {
    var tasks = new ArrayList<>(shards);
    tasks.removeIf(shard -> !node.equals(placement.get(shard.id)));
    tasks.forEach(shard -> shard.admitBatch(second));
    tasks.sort(Comparator.comparingDouble(Shard::computeRunnableSeconds));
    var reports = new ArrayList<TaskReport>();
    double idleSeconds = 1 - BASE_LOAD;
    for (Shard shard : tasks) {
      double cpuSeconds =
          Math.min(shard.computeRunnableSeconds(), idleSeconds / (tasks.size() - reports.size()));
      reports.add(shard.executeWork(second, cpuSeconds));
      idleSeconds -= cpuSeconds;
    }
    long busyNanos = Math.round(1e9 * (1 - idleSeconds));
    return new WorkerReport(
        1_000_000_000,
        1,
        busyNanos,
        idleSeconds < 1e-6 ? busyNanos : 0,
        CpuTime.ofLoop(busyNanos),
        0,
        0,
        0,
        0,
        0,
        tasks.stream().filter(shard -> shard.queuedRecords > 0 && shard.unsentRecords >= 1).count(),
        0,
        List.of(),
        List.of(),
        reports,
        TraceReport.EMPTY);
  }

  private ClusterSnapshot createSnapshot() {
    List<WorkerSlot> slots =
        workerIds.stream()
            .map(id -> new WorkerSlot(new NodeId(id), 1L << 30, 1L << 36, id > 1, false))
            .toList();
    return new ClusterSnapshot(slots, startSeconds.size(), Map.copyOf(placement));
  }

  private void executePlan(Plan plan) {
    placement.putAll(plan.placement());
    shards.stream()
        .filter(shard -> !shard.isAssignable)
        .forEach(shard -> placement.remove(shard.id));
    plan.workersToRelease().stream()
        .filter(node -> !placement.containsValue(node))
        .forEach(node -> workerIds.remove(node.value()));
    int missingCount = plan.workerCount() - workerIds.size() - startSeconds.size();
    startSeconds.addAll(
        Collections.nCopies(Math.max(0, missingCount), second + PROVISIONING_SECONDS));
  }
}
