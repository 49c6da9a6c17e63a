package dev.ebb.worker.metrics;

import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.control.CpuTime;
import dev.ebb.cluster.control.TaskReport;
import dev.ebb.cluster.control.WorkerReport;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.io.Network;
import dev.ebb.cluster.trace.TraceReport;
import dev.ebb.worker.format.Block;
import dev.ebb.worker.format.Input;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.HdrHistogram.Histogram;

/** A worker's measurements since its last report. */
public final class WorkerMetrics {
  private static final long MAX_LATENCY_MS = Duration.ofMinutes(10).toMillis();

  private record Totals(long nanoTime, long busyNanos, CpuTime cpuTime, Network.Traffic traffic) {}

  private final EventLoop loop;
  private final int coreCount;
  private final Supplier<Totals> totals;
  private final Histogram outputLatenciesMs = new Histogram(MAX_LATENCY_MS, 1);
  private final Set<NodeId> peers = new HashSet<>();
  private final List<Integer> migrationPausesMs = new ArrayList<>();
  private Totals previous;
  private long saturatedNanos;
  private long joinNanos;
  private long localRecords;
  private long remoteRecords;
  private long clientBytes;
  private long throttledBatches;
  private long discardedRecords;
  private boolean isSaturated;

  public WorkerMetrics(EventLoop loop, Network network, Supplier<CpuTime> cpuTime, int coreCount) {
    this.loop = loop;
    this.coreCount = coreCount;
    totals =
        () ->
            new Totals(
                loop.getNanoTime(), loop.getBusyNanos(), cpuTime.get(), network.getTraffic());
    previous = totals.get();
  }

  public void addLocalRecords(long count) {
    localRecords += count;
  }

  public void addRemoteRecords(long count) {
    remoteRecords += count;
  }

  public void addPeer(NodeId peer) {
    peers.add(peer);
  }

  public void addMigrationPause(Duration pause) {
    migrationPausesMs.add((int) pause.toMillis());
  }

  /** Returns the report, and starts the next interval. */
  public WorkerReport takeReport(List<TaskReport> tasks, TraceReport traces) {
    Totals current = totals.get();
    CpuTime cpuTime = current.cpuTime.subtract(previous.cpuTime);
    // Tasks can use no core while the loop does anything else, so its times count for every core.
    var report =
        new WorkerReport(
            current.nanoTime - previous.nanoTime,
            coreCount,
            coreCount * (current.busyNanos - previous.busyNanos),
            coreCount * saturatedNanos,
            cpuTime.withLoopNanos(coreCount * (cpuTime.loopNanos() + joinNanos)),
            localRecords,
            remoteRecords,
            current.traffic.byteCount() - previous.traffic.byteCount() + clientBytes,
            current.traffic.messageCount() - previous.traffic.messageCount(),
            peers.size(),
            throttledBatches,
            discardedRecords,
            listOutputLatencies(),
            List.copyOf(migrationPausesMs),
            tasks,
            traces);
    previous = current;
    isSaturated = report.showsSaturation();
    saturatedNanos = 0;
    joinNanos = 0;
    localRecords = 0;
    remoteRecords = 0;
    clientBytes = 0;
    throttledBatches = 0;
    discardedRecords = 0;
    peers.clear();
    outputLatenciesMs.reset();
    migrationPausesMs.clear();
    return report;
  }

  /** Returns whether the latest report shows saturation. */
  public boolean isSaturated() {
    return isSaturated;
  }

  public void addSaturatedNanos(long nanos) {
    saturatedNanos += nanos;
  }

  /** Adds time during which the loop has waited for the other cores. */
  public void addJoinNanos(long nanos) {
    joinNanos += nanos;
  }

  public void addClientBytes(long count) {
    clientBytes += count;
  }

  public void addDiscardedRecords(int count) {
    discardedRecords += count;
  }

  public void addThrottledBatch() {
    throttledBatches++;
  }

  /** Divides the outputs of {@code block} among its inputs, since their causes are not tracked. */
  public void addOutputs(Block block, long outputCount) {
    long nowMs = loop.getWallTimeMs();
    long remainingInputs = block.countRecords();
    long remainingOutputs = outputCount;
    for (Input input : block.inputs()) {
      long count =
          Math.round(
              (double) remainingOutputs * input.recordCount() / Math.max(1, remainingInputs));
      outputLatenciesMs.recordValueWithCount(
          Math.clamp(nowMs - input.originTimeMs(), 0, MAX_LATENCY_MS), count);
      remainingInputs -= input.recordCount();
      remainingOutputs -= count;
    }
  }

  private List<WorkerReport.LatencyCount> listOutputLatencies() {
    var counts = new ArrayList<WorkerReport.LatencyCount>();
    for (var bucket : outputLatenciesMs.recordedValues()) {
      counts.add(
          new WorkerReport.LatencyCount(
              (int) outputLatenciesMs.medianEquivalentValue(bucket.getValueIteratedTo()),
              bucket.getCountAtValueIteratedTo()));
    }
    return counts;
  }
}
