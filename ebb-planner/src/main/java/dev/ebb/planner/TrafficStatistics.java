package dev.ebb.planner;

import dev.ebb.cluster.control.TaskReport;
import dev.ebb.cluster.control.WorkerReport;
import java.time.Duration;
import java.util.Arrays;

/** Cluster-wide ratios from the last few seconds of reports, such as each edge's selectivity. */
final class TrafficStatistics {
  private static final double HALF_LIFE_SECONDS = 3;

  /** A cold worker's execution times matter only for a chain that no warm worker runs. */
  private static final double COLD_WORKER_WEIGHT = 0.002;

  /** A record that reaches the wrong shard of its chain is forwarded at most once. */
  private static final double MAX_FORWARDED_FRACTION = 0.5;

  private final int chainCount;

  // Exponentially decaying sums. The arrays are indexed by chain number.
  private final double[] ingressRecords;
  private final double[] processedRecords;
  private final double[][] sentRecords;
  private final double[] timedRecords;
  private final double[] executionNanos;
  private double remoteRecords;
  private double byteCount;
  private double messageCount;
  private double linkSeconds;
  private double workerSeconds;

  TrafficStatistics(int chainCount) {
    this.chainCount = chainCount;
    ingressRecords = new double[chainCount];
    processedRecords = new double[chainCount];
    sentRecords = new double[chainCount][chainCount];
    timedRecords = new double[chainCount];
    executionNanos = new double[chainCount];
  }

  /** Adds {@code report}, which is the latest report of {@code worker}. */
  void recordReport(WorkerReport report, WorkerStatistics worker) {
    double weight = worker.isWarm() && worker.isRepresentative() ? 1 : COLD_WORKER_WEIGHT;
    double slowdown = worker.getAssumedSlowdown();
    for (TaskReport task : report.tasks()) {
      int chain = task.task().chain();
      ingressRecords[chain] += task.ingressRecords();
      processedRecords[chain] += task.processedRecords();
      for (int target = 0; target < task.sentRecords().size(); target++) {
        sentRecords[chain][target] += task.sentRecords().get(target);
      }
      timedRecords[chain] += weight * task.processedRecords();
      executionNanos[chain] += weight * task.executionNanos() / slowdown;
    }
    double seconds = Rates.toSeconds(report.intervalNanos());
    remoteRecords += report.remoteRecords();
    byteCount += report.byteCount();
    messageCount += report.messageCount();
    linkSeconds += 2 * report.peerCount() * seconds;
    workerSeconds += seconds;
  }

  void advanceTime(double elapsedSeconds) {
    double decay = Rates.computeDecay(elapsedSeconds, HALF_LIFE_SECONDS);
    for (int chain = 0; chain < chainCount; chain++) {
      ingressRecords[chain] *= decay;
      processedRecords[chain] *= decay;
      timedRecords[chain] *= decay;
      executionNanos[chain] *= decay;
      for (int target = 0; target < chainCount; target++) {
        sentRecords[chain][target] *= decay;
      }
    }
    remoteRecords *= decay;
    byteCount *= decay;
    messageCount *= decay;
    linkSeconds *= decay;
    workerSeconds *= decay;
  }

  /** Returns the mean time per record that a warm worker measures for {@code chain}. */
  double getExecutionNanos(int chain) {
    return Rates.divideOrZero(executionNanos[chain], timedRecords[chain]);
  }

  /** Propagates {@code ingressRate} through the graph, as if no chain were a bottleneck. */
  Traffic projectTraffic(double ingressRate, Duration flushInterval) {
    double ingressScale = Rates.divideOrZero(ingressRate, Arrays.stream(ingressRecords).sum());
    double[] chainRates =
        Arrays.stream(ingressRecords).map(records -> records * ingressScale).toArray();
    double[][] handoffRates = new double[chainCount][chainCount];
    for (int chain = 0; chain < chainCount; chain++) {
      chainRates[chain] /= 1 - Math.min(getSelectivity(chain, chain), MAX_FORWARDED_FRACTION);
      for (int target = chain; target < chainCount; target++) {
        handoffRates[chain][target] = chainRates[chain] * getSelectivity(chain, target);
        if (target != chain) {
          chainRates[target] += handoffRates[chain][target];
        }
      }
    }
    // A link carries at most one frame and one acknowledgement per flush.
    double messagesPerLink = 2 / Rates.toSeconds(flushInterval);
    if (messagesPerLink * linkSeconds > messageCount) {
      messagesPerLink = messageCount / linkSeconds;
    }
    return new Traffic(
        chainRates,
        handoffRates,
        Rates.divideOrZero(byteCount, Arrays.stream(processedRecords).sum() + remoteRecords),
        messagesPerLink,
        Rates.divideOrZero(messageCount - messagesPerLink * linkSeconds, workerSeconds));
  }

  private double getSelectivity(int chain, int target) {
    return Rates.divideOrZero(sentRecords[chain][target], processedRecords[chain]);
  }
}
