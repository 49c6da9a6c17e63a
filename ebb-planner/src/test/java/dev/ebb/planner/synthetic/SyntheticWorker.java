package dev.ebb.planner.synthetic;

import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.control.CpuTime;
import dev.ebb.cluster.control.StateFootprint;
import dev.ebb.cluster.control.TaskProgress;
import dev.ebb.cluster.control.TaskReport;
import dev.ebb.cluster.control.WorkerReport;
import dev.ebb.cluster.trace.Trace;
import dev.ebb.cluster.trace.TraceReport;
import dev.ebb.cluster.trace.WaitKind;
import dev.ebb.planner.Numerics;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;

/** One machine of a {@link SyntheticCluster}: its true load, its queue, and its reports. */
public final class SyntheticWorker {
  /** The time after its warm-up in which a worker receives its first share. */
  private static final int NEW_SECONDS = 25;

  private static final double THROTTLED_LOAD = 0.7;
  private static final double THROTTLE_SLOPE = 0.8;
  private static final double IDLE_LOAD = 0.03;
  private static final double COORDINATOR_LOAD = 0.04;

  /** The load of a handover and of the redirects that follow it, for one second. */
  private static final double HANDOVER_LOAD = 0.025;

  private static final double REMOTE_RECORD_NANOS = 200;
  private static final double RECORD_BYTES = 30;

  /** A longer queue makes the producers wait. */
  private static final double MAX_BACKLOG_SECONDS = 0.5;

  /** The mean wait at half load. Real workers miss 300 ms from a load of 0.7 to 0.8 on. */
  private static final double QUEUE_SECONDS = 0.004;

  /** What all workers have in common during one second. */
  record Conditions(
      Workload workload,
      Platform platform,
      double[] relativeRates,
      double[] outputShares,
      double flushSeconds) {}

  /** The lasting speed of a core. */
  public double speed;

  public int coreCount = 1;

  /** The load of other processes on the machine. */
  public double foreignLoad;

  final NodeId node;
  final boolean isCoordinator;
  final List<SyntheticTask> tasks = new ArrayList<>();
  final double[] chainShares;
  boolean isDraining;
  boolean hasReported;
  int warmUpSeconds;
  int emptySeconds;
  int migrationCount;
  double seedLoad;
  int peerCount;
  int linkCount;

  private final Random random;

  /** The part of each chain's code that is not compiled yet. */
  private final double[] coldFractions;

  private double fastDrift;
  private double slowDrift;
  private double currentSpeed;
  private double stolenLoad;
  private double throttledLoad;
  private int stealSeconds;
  private double backlogSeconds;
  private double load;

  SyntheticWorker(NodeId node, boolean isCoordinator, int chainCount, double noise, Random random) {
    this.node = node;
    this.isCoordinator = isCoordinator;
    this.random = random;
    speed = Math.pow(2, noise * (random.nextDouble() - random.nextDouble()) / 2);
    chainShares = new double[chainCount];
    coldFractions = new double[chainCount];
    Arrays.fill(coldFractions, 1);
  }

  Incarnation getIncarnation() {
    return new Incarnation(node, 0);
  }

  public double getLoad() {
    return load;
  }

  public int getPeerCount() {
    return peerCount;
  }

  public List<TaskId> listTasks() {
    return tasks.stream().map(task -> task.id).toList();
  }

  void addBacklog(double seconds) {
    backlogSeconds += Math.max(0, seconds);
  }

  boolean isWarmingUp() {
    return warmUpSeconds > 0;
  }

  boolean isNew() {
    return warmUpSeconds > -NEW_SECONDS;
  }

  public double getChainShare(int chain) {
    return chainShares[chain];
  }

  /**
   * Draws this second's speed. On VMs, it varies by 7% each second, 10% over 5 s and 5% over 60 s.
   */
  void drawSpeed(Platform platform) {
    double noise = platform.noise();
    if (platform.stealsPerSecond() > 0) {
      // A host also takes time from a machine that has been busy, so a saturation sustains itself.
      throttledLoad += (Math.max(0, load - THROTTLED_LOAD) * THROTTLE_SLOPE - throttledLoad) / 3;
    }
    if (--stealSeconds <= 0) {
      stolenLoad = 0;
      if (platform.stealsPerSecond() > 0 && random.nextDouble() < platform.stealsPerSecond()) {
        stealSeconds = random.nextInt(2, 12);
        stolenLoad = random.nextDouble(0.15, 0.45);
      }
    }
    fastDrift += -fastDrift / 5 + 0.1 * Math.sqrt(2.0 / 5) * random.nextGaussian();
    slowDrift += -slowDrift / 60 + 0.05 * Math.sqrt(2.0 / 60) * random.nextGaussian();
    currentSpeed = speed * Math.exp(noise * (fastDrift + slowDrift + 0.07 * random.nextGaussian()));
  }

  /** Returns the highest ingress rate up to {@code rate} that this worker's queue has room for. */
  double limitRate(Conditions conditions, double rate) {
    double room = 1 + MAX_BACKLOG_SECONDS - backlogSeconds;
    double demand = computeDemand(conditions, rate);
    if (demand <= room) {
      return rate;
    }
    double fixedLoad = computeDemand(conditions, 0);
    return rate * Math.clamp((room - fixedLoad) / (demand - fixedLoad), 0.001, 1);
  }

  /** Processes one second of {@code rate}, of which the last record has {@code timestampMs}. */
  WorkerReport runSecond(
      Conditions conditions, double rate, long timestampMs, boolean isThrottled) {
    double fixedLoad = computeDemand(conditions, 0);
    double demand = computeDemand(conditions, rate);
    double compilerLoad = getCompilerLoad();
    load = Math.min(1, demand + backlogSeconds);
    double saturatedSeconds = load == 1 ? 1 : backlogSeconds / (1 - demand);
    backlogSeconds = Math.min(MAX_BACKLOG_SECONDS, Math.max(0, backlogSeconds + demand - 1));
    double ratePerLoad = Numerics.divideOrZero(rate, demand - fixedLoad);
    double processedRate = Math.max(0, load - fixedLoad) * ratePerLoad;

    var taskReports = new ArrayList<TaskReport>();
    for (SyntheticTask task : tasks) {
      int chain = task.id.chain();
      double fraction =
          conditions.relativeRates()[chain] * task.share * (1 + 0.02 * random.nextGaussian());
      taskReports.add(
          new TaskReport(
              task.id,
              task.migrationTarget == null ? TaskReport.Phase.RUNNING : TaskReport.Phase.MIGRATING,
              "",
              chain == 0 ? Math.round(rate * fraction) : 0,
              chain == 0 ? timestampMs : 0,
              Math.round(processedRate * fraction),
              Math.round(rate * fraction * RECORD_BYTES),
              Math.round(computeExecutionNanos(conditions, task, processedRate) / currentSpeed),
              IntStream.range(0, chainShares.length)
                  .mapToObj(
                      target ->
                          Math.round(
                              processedRate
                                  * fraction
                                  * conditions.workload().getSelectivity(chain, target)))
                  .toList(),
              Math.round(backlogSeconds * ratePerLoad * fraction),
              task.getStateBytes(conditions.workload()),
              task.getHotBytes(conditions.workload()),
              false,
              0,
              createProgress(
                  chain == conditions.workload().outputChain() ? processedRate * fraction : 0),
              new StateFootprint(task.getStateBytes(conditions.workload()), 0)));
      task.cacheMissFactor *= 0.7;
    }
    for (int chain = 0; chain < chainShares.length; chain++) {
      coldFractions[chain] *= isWarmingUp() || (rate > 0 && chainShares[chain] > 0) ? 0.88 : 1;
    }
    warmUpSeconds--;
    hasReported = true;

    double coreNanos = 1e9 * coreCount;
    double servingLoad = load - compilerLoad / 4;
    // The kernel and the tunnel handle the messages, outside the loop.
    long loopNanos = Math.round(coreNanos * Math.max(0, load - 0.6 * fixedLoad));
    return new WorkerReport(
        1_000_000_000,
        coreCount,
        loopNanos,
        Math.round(coreNanos * saturatedSeconds),
        new CpuTime(
            Math.round(coreNanos * servingLoad),
            loopNanos,
            Math.round(coreNanos * compilerLoad),
            0),
        Math.round(processedRate * countHandoffs(conditions, false)),
        Math.round(processedRate * countHandoffs(conditions, true)),
        5 * taskReports.stream().mapToLong(TaskReport::inputBytes).sum(),
        Math.round((1.25 * linkCount + (tasks.isEmpty() ? 0 : 8)) / conditions.flushSeconds()),
        peerCount,
        isThrottled && chainShares[0] > 0 ? 10 : 0,
        0,
        List.of(),
        List.of(),
        taskReports,
        new TraceReport(listTraces(conditions), Map.of(), Map.of(), Map.of(), List.of()));
  }

  /** Returns the fraction of all outputs that this worker delays beyond {@code limitSeconds}. */
  double computeLateFraction(Conditions conditions, double limitSeconds) {
    double slackSeconds =
        Math.max(0, limitSeconds - getFlushWaitSeconds(conditions) - backlogSeconds);
    return getOutputFraction(conditions) * Math.exp(-slackSeconds / getMeanWaitSeconds());
  }

  private static TaskProgress createProgress(double outputRecords) {
    var output = new TaskProgress.Output("output", 0, Math.round(outputRecords));
    return new TaskProgress(List.of(), List.of(), List.of(output), List.of(), List.of(), List.of());
  }

  /** Returns traces whose waits for this worker are exponentially distributed. */
  private List<Trace> listTraces(Conditions conditions) {
    return IntStream.range(0, tasks.isEmpty() ? 0 : 6)
        .mapToObj(
            waits ->
                new Trace(
                    Math.round(1e5 * getOutputFraction(conditions) * Math.exp(-waits)),
                    0,
                    List.of(
                        createSpan(WaitKind.FLUSH, getFlushWaitSeconds(conditions)),
                        createSpan(
                            WaitKind.QUEUE,
                            backlogSeconds + (waits + 0.5) * getMeanWaitSeconds()))))
        .toList();
  }

  private Trace.Span createSpan(WaitKind kind, double seconds) {
    return new Trace.Span(kind, node, node, Math.round(1e3 * seconds));
  }

  private double getFlushWaitSeconds(Conditions conditions) {
    return (1 + 0.2 * chainShares.length) * conditions.flushSeconds();
  }

  private double getOutputFraction(Conditions conditions) {
    return IntStream.range(0, chainShares.length)
        .mapToDouble(chain -> chainShares[chain] * conditions.outputShares()[chain])
        .sum();
  }

  /** Within one second, a queue does not reach the length that a load near 1 would give it. */
  private double getMeanWaitSeconds() {
    return QUEUE_SECONDS * load / Math.max(0.08, 1 - load);
  }

  private double getRecordFraction(Conditions conditions) {
    return IntStream.range(0, chainShares.length)
        .mapToDouble(chain -> chainShares[chain] * conditions.relativeRates()[chain])
        .sum();
  }

  /** Returns the load that {@code rate} would cause, which may exceed 1. */
  double computeDemand(Conditions conditions, double rate) {
    Platform platform = conditions.platform();
    // A worker that has no time for a flush skips it.
    double nanos =
        Math.min(
                0.7e9 * currentSpeed,
                (linkCount * platform.linkNanos()
                        + tasks.size() * platform.taskNanos()
                        + (chainShares[0] > 0 ? platform.clientNanos() : 0))
                    / conditions.flushSeconds())
            + rate * getRecordFraction(conditions) * platform.recordNanos()
            + rate * countHandoffs(conditions, true) * REMOTE_RECORD_NANOS;
    for (SyntheticTask task : tasks) {
      nanos += computeExecutionNanos(conditions, task, rate);
    }
    double cores =
        nanos / 1e9
            + (tasks.isEmpty() ? IDLE_LOAD : platform.baseLoad())
            + (isCoordinator ? COORDINATOR_LOAD : 0)
            + Math.min(migrationCount, SyntheticCluster.MAX_MIGRATIONS_PER_WORKER) * HANDOVER_LOAD
            + seedLoad;
    // The compiler runs at a low priority.
    return cores / currentSpeed / coreCount
        + getCompilerLoad() / 4
        + foreignLoad
        + stolenLoad
        + throttledLoad;
  }

  private double computeExecutionNanos(Conditions conditions, SyntheticTask task, double rate) {
    int chain = task.id.chain();
    List<Workload.Chain> chains = conditions.workload().chains();
    double records = rate * conditions.relativeRates()[chain] * task.share;
    double maxSlices =
        chain == 0 ? 0 : chains.get(chain - 1).shardCount() / conditions.flushSeconds();
    double slices = maxSlices * -Math.expm1(-Numerics.divideOrZero(records, maxSlices));
    // The first records of each flush find the CPU's caches cold.
    double chainLoad =
        records / task.share * chainShares[chain] * chains.get(chain).executionNanos() / 1e9;
    double cacheMissLoad = conditions.platform().cacheMissLoad();
    double cacheMissFactor = 1 + Numerics.divideOrZero(cacheMissLoad, cacheMissLoad + chainLoad);
    return (records * chains.get(chain).executionNanos() * cacheMissFactor
            + slices * conditions.platform().sliceNanos())
        * (1 + 1.5 * coldFractions[chain] + task.cacheMissFactor);
  }

  /** Returns the local or the remote handoffs of this worker, per ingress record. */
  private double countHandoffs(Conditions conditions, boolean isRemote) {
    double count = 0;
    for (int source = 0; source < chainShares.length; source++) {
      for (int target = source + 1; target < chainShares.length; target++) {
        double localShare = chainShares[source] * chainShares[target];
        count +=
            conditions.relativeRates()[source]
                * conditions.workload().getSelectivity(source, target)
                * (isRemote
                    ? chainShares[source] + chainShares[target] - 2 * localShare
                    : localShare);
      }
    }
    return count;
  }

  private double getCompilerLoad() {
    return 0.45
        / coreCount
        * tasks.stream().mapToDouble(task -> coldFractions[task.id.chain()]).max().orElse(0);
  }
}
