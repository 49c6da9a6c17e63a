package dev.ebb.coordinator.latency;

import dev.ebb.cluster.control.WorkerReport;
import dev.ebb.cluster.trace.Stall;
import dev.ebb.cluster.trace.TraceReport;
import dev.ebb.cluster.trace.WaitKind;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;

/** The stalls in one node's reports during a window. */
final class NodeStalls {
  /** A producer whose records wait for longer has more than its next requests can take. */
  static final long MIN_BACKLOG_MS = 1000;

  /** A stall explains a wait if it exceeds this share of it. */
  private static final double MIN_SHARE = 0.4;

  /** A report's stalls cover this long, however long a wait is. */
  private static final long REPORT_INTERVAL_MS = 1000;

  private final Map<Stall, LongSummaryStatistics> stallsMs = new EnumMap<>(Stall.class);
  private final LongSummaryStatistics busiestStageMs = new LongSummaryStatistics();
  private String busiestStage = "";
  private long migrationPauseMs;
  private long saturatedMs;
  private long maxLatencyMs;
  private boolean hasDelayedProducers;

  static boolean explainsWait(long stallMs, long waitMs) {
    return stallMs > MIN_SHARE * (double) Math.min(waitMs, REPORT_INTERVAL_MS);
  }

  void addReport(WorkerReport report) {
    TraceReport traces = report.traces();
    traces
        .stallsMs()
        .forEach(
            (stall, durationMs) ->
                stallsMs
                    .computeIfAbsent(stall, _ -> new LongSummaryStatistics())
                    .accept(durationMs));
    Map.Entry<String, Long> stage =
        traces.stageNanos().values().stream()
            .flatMap(chain -> chain.entrySet().stream())
            .max(Map.Entry.comparingByValue())
            .orElse(Map.entry("", 0L));
    long stageMs = stage.getValue() / 1_000_000;
    if (stageMs > busiestStageMs.getMax()) {
      busiestStage = stage.getKey();
    }
    busiestStageMs.accept(stageMs);
    for (int pauseMs : report.migrationPausesMs()) {
      migrationPauseMs = Math.max(migrationPauseMs, pauseMs);
    }
    for (WorkerReport.LatencyCount count : report.outputLatencies()) {
      maxLatencyMs = Math.max(maxLatencyMs, count.latencyMs());
    }
    saturatedMs = Math.max(saturatedMs, report.saturatedNanos() / 1_000_000);
    hasDelayedProducers |= report.throttledBatches() > 0;
  }

  /** A report has only the writes that have returned. */
  void addHungWrite() {
    stallsMs
        .computeIfAbsent(Stall.DISK, _ -> new LongSummaryStatistics())
        .accept(REPORT_INTERVAL_MS);
  }

  long getSaturatedMs() {
    return saturatedMs;
  }

  long getMaxLatencyMs() {
    return maxLatencyMs;
  }

  long getMigrationPauseMs() {
    return migrationPauseMs;
  }

  Map<String, Long> getMaximaByLabel() {
    var maximaMs = new LinkedHashMap<String, Long>();
    stallsMs.forEach((stall, durationsMs) -> maximaMs.put(stall.getLabel(), durationsMs.getMax()));
    return maximaMs;
  }

  /** Returns what explains a wait of {@code waitMs} for this node best. */
  String findCause(WaitKind kind, long waitMs) {
    return switch (kind) {
      case PRODUCER -> findProducerCause(waitMs);
      case CONSUMER -> "slow_consumer";
      case STATE_READ -> Stall.COLD_STATE.getLabel();
      case FLUSH -> findStall(kind, waitMs).orElse("flush_interval");
      case QUEUE -> findStall(kind, waitMs).orElse("backlog");
      case EXECUTION -> findStall(kind, waitMs).orElse(describeStage());
      case COMMIT, HANDOFF -> findStall(kind, waitMs).orElse("network");
    };
  }

  Optional<String> findStall(WaitKind kind, long waitMs) {
    var effectsMs = new LinkedHashMap<String, Long>();
    stallsMs.forEach(
        (stall, durationsMs) ->
            effectsMs.put(stall.getLabel(), estimateEffectMs(stall, kind, durationsMs)));
    effectsMs.put(describeStage(), computeExcessMs(busiestStageMs));
    if (explainsWait(saturatedMs, waitMs)) {
      // A saturated loop also completes reads late, so their duration is an effect of the overload.
      effectsMs.remove(Stall.COLD_STATE.getLabel());
    }
    return effectsMs.entrySet().stream()
        .filter(effect -> explainsWait(effect.getValue(), waitMs))
        .max(Map.Entry.comparingByValue())
        .map(Map.Entry::getKey)
        .or(() -> Optional.of("overload").filter(_ -> explainsWait(saturatedMs, waitMs)));
  }

  /** A producer limits its requests in flight, so it waits whenever this node answers late. */
  private String findProducerCause(long waitMs) {
    if (!hasDelayedProducers) {
      return LateWindow.SLOW_PRODUCER;
    }
    return findStall(WaitKind.PRODUCER, waitMs)
        .orElse(waitMs > MIN_BACKLOG_MS ? "backlog" : LateWindow.SLOW_ACKNOWLEDGEMENT);
  }

  private String describeStage() {
    return "stage '" + busiestStage + "'";
  }

  private static long estimateEffectMs(
      Stall stall, WaitKind kind, LongSummaryStatistics durationsMs) {
    return switch (stall) {
      case GARBAGE_COLLECTION, STOLEN_TIME -> computeExcessMs(durationsMs);
      // Other threads get short time slices, which matter only if they take much of the CPU.
      case COMPILATION, CPU_CONTENTION ->
          explainsWait(durationsMs.getMax(), REPORT_INTERVAL_MS) ? durationsMs.getMax() : 0;
      // A commit takes a write and a sync.
      case DISK -> kind == WaitKind.COMMIT ? 2 * durationsMs.getMax() : 0;
      case COLD_STATE ->
          kind == WaitKind.HANDOFF || kind == WaitKind.QUEUE ? computeExcessMs(durationsMs) : 0;
    };
  }

  /** A small total that every report has consists of short stalls, which make nothing late. */
  private static long computeExcessMs(LongSummaryStatistics totalsMs) {
    if (totalsMs.getCount() == 0) {
      return 0;
    }
    return totalsMs.getMax()
        - (explainsWait(totalsMs.getMin(), REPORT_INTERVAL_MS) ? 0 : totalsMs.getMin());
  }
}
