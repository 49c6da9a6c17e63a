package dev.ebb.cluster.control;

import dev.ebb.cluster.trace.TraceReport;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A worker's measurements since its previous report, about a second ago.
 *
 * @param coreCount the cores on which the worker runs tasks; the times below are sums over them
 * @param busyNanos the time during which the worker's loop was not waiting for work
 * @param saturatedNanos the time during which runnable inputs had waited for over a flush interval;
 *     a task that is blocked by backpressure or a remote read is not runnable
 * @param localRecords handoffs to tasks on this worker
 * @param remoteRecords handoffs sent to or received from other workers
 * @param byteCount bytes sent and received, for clients, handoffs and log replication
 * @param messageCount messages sent and received, for clients, handoffs and log replication
 * @param peerCount the workers that this one sent handoffs to, without relays
 * @param throttledBatches the producer batches that were delayed or refused for lack of capacity
 * @param discardedRecords the records that were sent with {@code acks=0}, and could not be stored
 * @param outputLatencies from ingress until consumers could first fetch a record, ascending
 * @param migrationPausesMs the pause of each migration from this worker that ended
 */
public record WorkerReport(
    long intervalNanos,
    int coreCount,
    long busyNanos,
    long saturatedNanos,
    CpuTime cpuTime,
    long localRecords,
    long remoteRecords,
    long byteCount,
    long messageCount,
    int peerCount,
    long throttledBatches,
    long discardedRecords,
    List<LatencyCount> outputLatencies,
    List<Integer> migrationPausesMs,
    List<TaskReport> tasks,
    TraceReport traces) {
  /** One bucket of a histogram. */
  public record LatencyCount(int latencyMs, long recordCount) {
    /** Returns a quantile of the records in {@code counts}, or null if there are none. */
    public static @Nullable Integer computeQuantileMs(
        Collection<LatencyCount> counts, double quantile) {
      double remaining = quantile * counts.stream().mapToLong(LatencyCount::recordCount).sum();
      for (LatencyCount count :
          counts.stream().sorted(Comparator.comparingInt(LatencyCount::latencyMs)).toList()) {
        remaining -= count.recordCount;
        if (remaining <= 0) {
          return count.latencyMs;
        }
      }
      return null;
    }
  }

  /** Returns the p99 latency of all outputs in {@code reports}, or null if there are none. */
  public static @Nullable Integer computeLatencyP99Ms(Collection<WorkerReport> reports) {
    return LatencyCount.computeQuantileMs(
        reports.stream().flatMap(report -> report.outputLatencies.stream()).toList(), 0.99);
  }

  /** Returns the busy fraction of the worker's cores, with compilation and background work. */
  public double getTotalLoad() {
    long totalNanos = cpuTime.servingNanos() + cpuTime.compilerNanos() + cpuTime.backgroundNanos();
    return (double) Math.max(totalNanos, busyNanos) / Math.max(intervalNanos * coreCount, 1);
  }

  /** Returns whether runnable work waited for the CPU during most of the interval. */
  public boolean showsSaturation() {
    return 2 * saturatedNanos > intervalNanos * coreCount;
  }

  /** Returns the report of an empty interval, with which a worker announces that it has started. */
  public static WorkerReport createEmpty(int coreCount) {
    CpuTime cpuTime = CpuTime.ofLoop(0);
    return new WorkerReport(
        0,
        coreCount,
        0,
        0,
        cpuTime,
        0,
        0,
        0,
        0,
        0,
        0,
        0,
        List.of(),
        List.of(),
        List.of(),
        TraceReport.EMPTY);
  }
}
