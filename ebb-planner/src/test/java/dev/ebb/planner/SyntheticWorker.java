package dev.ebb.planner;

import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.control.CpuTime;
import dev.ebb.cluster.control.TaskReport;
import dev.ebb.cluster.control.WorkerReport;
import dev.ebb.cluster.trace.TraceReport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;

/** The true load of one worker for one second, and the noisy report that it gives. */
final class SyntheticWorker {
  private static final double INGRESS_BYTES = 40;
  private static final double HANDOFF_BYTES = 15;
  private static final double NOISE = 0.04;

  /** The fraction of messaging that preempts the loop even when the machine is otherwise idle. */
  private static final double VISIBLE_MESSAGING = 0.4;

  final WorkerSlot slot;
  final List<TaskId> tasks = new ArrayList<>();
  final double[] chainShares = new double[Workload.CHAIN_COUNT];
  double speed = 1;
  double unexplainedLoad;
  double activityLoad;
  boolean isRelaying;
  int coreCount = 1;
  int activeSeconds;
  int targetPeerCount;
  int sourcePeerCount;
  int clusterSize = 1;

  private record Work(
      double executionNanos,
      double localRecords,
      double remoteRecords,
      double byteCount,
      double messageCount) {}

  SyntheticWorker(WorkerSlot slot) {
    this.slot = slot;
  }

  double computeLoad(Workload workload, double ingressRate, Duration flushInterval) {
    Work work = computeWork(workload, ingressRate, flushInterval);
    double nanos =
        work.executionNanos()
            + work.localRecords() * Workload.LOCAL_RECORD_NANOS
            + work.remoteRecords() * Workload.REMOTE_RECORD_NANOS
            + work.byteCount() * Workload.BYTE_NANOS;
    return Workload.BASE_LOAD
        + unexplainedLoad
        + (tasks.isEmpty() ? 0 : activityLoad)
        + (ingressRate == 0 ? 0 : getCompilerLoad())
        + (nanos * getSlowdown() + work.messageCount() * workload.messageNanos() / speed)
            / 1e9
            / coreCount;
  }

  WorkerReport createReport(
      Workload workload,
      double ingressRate,
      long ingressTimestampMs,
      boolean isThrottled,
      Duration flushInterval,
      Map<TaskId, Double> shares,
      Random random) {
    Work work = computeWork(workload, ingressRate, flushInterval);
    double load = Math.min(1, computeLoad(workload, ingressRate, flushInterval));
    boolean isSaturated = load > 0.97;
    double messagingLoad = work.messageCount() * workload.messageNanos() / speed / 1e9 / coreCount;
    double hiddenLoad = isSaturated ? 0 : (1 - VISIBLE_MESSAGING) * (1 - load) * messagingLoad;
    double noise = 1 + NOISE * random.nextGaussian();
    double coreNanos = 1e9 * coreCount;
    long busyNanos =
        (long) (coreNanos * (isSaturated ? 1 : Math.min(1, (load - hiddenLoad) * noise)));
    double compilerLoad = getCompilerLoad();
    int latencyMs = computeLatencyMs(load, flushInterval);
    var taskReports = new ArrayList<TaskReport>();
    for (TaskId task : tasks) {
      double records =
          ingressRate
              * Workload.getRelativeRate(task.chain())
              * shares.get(task)
              * (1 + NOISE * random.nextGaussian());
      taskReports.add(
          new TaskReport(
              task,
              TaskReport.Phase.RUNNING,
              "",
              task.chain() == 0 ? (long) records : 0,
              ingressTimestampMs,
              (long) records,
              (long) (records * (task.chain() == 0 ? INGRESS_BYTES : HANDOFF_BYTES)),
              (long) (records * workload.getExecutionNanos(task.chain()) * getSlowdown() * noise),
              Arrays.stream(Workload.SELECTIVITIES[task.chain()])
                  .mapToObj(selectivity -> Math.round(selectivity * records))
                  .toList(),
              (long) (records * (isSaturated ? 2 : 0.01)),
              task.chain() == 0 ? workload.stateBytes() / workload.shardCount() : 1 << 10,
              slot.memoryBytes() / tasks.size(),
              false,
              0));
    }
    return new WorkerReport(
        1_000_000_000,
        coreCount,
        busyNanos,
        isSaturated ? (long) coreNanos : 0,
        new CpuTime(
            (long) (coreNanos * Math.max(0, load - messagingLoad - compilerLoad)),
            busyNanos,
            (long) (coreNanos * compilerLoad),
            0),
        (long) work.localRecords(),
        (long) work.remoteRecords(),
        (long) work.byteCount(),
        (long) work.messageCount(),
        isRelaying ? 0 : targetPeerCount,
        isThrottled && isSaturated ? 10 : 0,
        0,
        tasks.isEmpty()
            ? List.of()
            : List.of(
                new WorkerReport.LatencyCount(computeLatencyMs(0, flushInterval), 91),
                new WorkerReport.LatencyCount(latencyMs, 9)),
        List.of(),
        taskReports,
        TraceReport.EMPTY);
  }

  /** Returns the p99 of a queue at {@code load}, behind four flush intervals. */
  static int computeLatencyMs(double load, Duration flushInterval) {
    return (int) (4 * flushInterval.toMillis() + 8 / Math.max(0.01, 1 - load));
  }

  private double getCompilerLoad() {
    return tasks.isEmpty() ? 0 : 0.4 * Math.max(0, 1 - activeSeconds / 15.0) / coreCount;
  }

  /** Code is 1.5 times slower at first, and compilation ends after 15 s of work. */
  private double getSlowdown() {
    return (1 + 0.5 * Math.pow(Math.max(0, 1 - activeSeconds / 15.0), 2)) / speed;
  }

  private Work computeWork(Workload workload, double ingressRate, Duration flushInterval) {
    double executionNanos = 0;
    double loggedBytes = 0;
    double totalLoggedBytes = 0;
    double localRecords = 0;
    double remoteRecords = 0;
    for (int chain = 0; chain < Workload.CHAIN_COUNT; chain++) {
      double chainRate = ingressRate * Workload.getRelativeRate(chain);
      double chainBytes = chainRate * (chain == 0 ? INGRESS_BYTES : HANDOFF_BYTES);
      loggedBytes += chainBytes * chainShares[chain];
      totalLoggedBytes += chainBytes;
      executionNanos += chainRate * chainShares[chain] * workload.getExecutionNanos(chain);
      for (int target = 0; target < Workload.CHAIN_COUNT; target++) {
        double edgeRate = chainRate * Workload.SELECTIVITIES[chain][target];
        localRecords += edgeRate * chainShares[chain] * chainShares[target];
        remoteRecords +=
            edgeRate
                * (chainShares[chain] * (1 - chainShares[target])
                    + chainShares[target] * (1 - chainShares[chain]));
      }
    }
    int handoffLinkCount =
        isRelaying ? (int) (4 * (Math.sqrt(clusterSize) - 1)) : targetPeerCount + sourcePeerCount;
    int linkCount = ingressRate == 0 || tasks.isEmpty() ? 0 : handoffLinkCount + 4;
    return new Work(
        executionNanos,
        localRecords,
        remoteRecords,
        ingressRate * chainShares[0] * INGRESS_BYTES
            + remoteRecords * HANDOFF_BYTES
            + 2 * loggedBytes
            + 2 * totalLoggedBytes / clusterSize,
        linkCount * 2_000.0 / flushInterval.toMillis());
  }
}
