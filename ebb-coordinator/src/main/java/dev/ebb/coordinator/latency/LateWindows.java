package dev.ebb.coordinator.latency;

import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.control.WorkerReport;
import dev.ebb.cluster.control.WorkerReport.LatencyCount;
import dev.ebb.cluster.trace.Trace;
import dev.ebb.cluster.trace.WaitKind;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Divides the workers' reports into windows of wall-clock time, and diagnoses the late ones. */
public final class LateWindows {
  private static final Logger LOG = LoggerFactory.getLogger(LateWindows.class);
  private static final long WINDOW_MS = 10_000;
  private static final int MAX_RETAINED_COUNT = 12;

  /** The waits of a record whose task has no owner that serves it. */
  private static final Set<WaitKind> WAITS_FOR_OWNER =
      EnumSet.of(WaitKind.PRODUCER, WaitKind.HANDOFF, WaitKind.CONSUMER);

  private record Cause(NodeId node, String label) {}

  private final long limitMs;
  private final ArrayDeque<LateWindow> lateWindows = new ArrayDeque<>();
  private final Map<Integer, Long> outputCountsByLatency = new HashMap<>();
  private final List<Trace> traces = new ArrayList<>();
  private final Map<NodeId, NodeStalls> stallsByNode = new TreeMap<>();

  /** A trace ends after its waits, so a window also considers the reports just before it. */
  private final Map<NodeId, WorkerReport> latestReports = new HashMap<>();

  private long windowIndex;
  private long admissionLagMs;
  private @Nullable NodeId failedNode;
  private @Nullable NodeId failedReplica;
  private long failureWindowIndex;

  public LateWindows(Duration latencyLimit, long nowMs) {
    limitMs = latencyLimit.toMillis();
    windowIndex = nowMs / WINDOW_MS;
  }

  public void addReport(NodeId node, WorkerReport report) {
    report
        .outputLatencies()
        .forEach(
            count ->
                outputCountsByLatency.merge(count.latencyMs(), count.recordCount(), Long::sum));
    traces.addAll(report.traces().traces());
    getStalls(node).addReport(report);
    latestReports.put(node, report);
  }

  /** Reports that {@code node} was fenced while it had tasks. */
  public void addFailure(NodeId node) {
    failedNode = node;
    failureWindowIndex = windowIndex;
  }

  /** Reports that {@code node} was fenced while it had no tasks, so that only commits waited. */
  public void addReplicaFailure(NodeId node) {
    failedReplica = node;
    failureWindowIndex = windowIndex;
  }

  /** Reports how long records have waited outside the workers, where no trace follows them. */
  public void addAdmissionLag(long p99Ms) {
    admissionLagMs = Math.max(admissionLagMs, p99Ms);
  }

  /** Reports that a write of {@code node} has been in progress for the whole last second. */
  public void addHungWrite(NodeId node) {
    getStalls(node).addHungWrite();
  }

  /** Returns the p99 of the window that has not ended yet, or 0 without outputs. */
  public long computeOpenP99Ms() {
    return Math.max(computeInternalP99Ms(), computeTracedP99Ms(traces.stream()));
  }

  /** Returns the p99 of {@code reports} as a window measures it, or null without outputs. */
  public static @Nullable Integer computeClientP99Ms(Collection<WorkerReport> reports) {
    Integer internalP99Ms = WorkerReport.computeLatencyP99Ms(reports);
    long tracedP99Ms =
        computeTracedP99Ms(reports.stream().flatMap(report -> report.traces().traces().stream()));
    if (tracedP99Ms > Objects.requireNonNullElse(internalP99Ms, 0)) {
      return (int) tracedP99Ms;
    }
    return internalP99Ms;
  }

  /** Ends the window if {@code nowMs} is outside it, and returns it if it was late. */
  public Optional<LateWindow> advanceTime(long nowMs) {
    if (nowMs / WINDOW_MS == windowIndex) {
      return Optional.empty();
    }
    Optional<LateWindow> window = diagnoseWindow();
    window.ifPresent(this::retainWindow);
    windowIndex = nowMs / WINDOW_MS;
    // Producers may wait for a failed node for several windows.
    boolean awaitsFailedNode =
        admissionLagMs > 0
            && window
                .filter(late -> late.longestWait().equals(WaitKind.PRODUCER.getLabel()))
                .isPresent();
    if (windowIndex > failureWindowIndex + 1 && !awaitsFailedNode) {
      failedNode = null;
      failedReplica = null;
    }
    admissionLagMs = 0;
    outputCountsByLatency.clear();
    traces.clear();
    stallsByNode.clear();
    latestReports.forEach((node, report) -> getStalls(node).addReport(report));
    latestReports.clear();
    return window;
  }

  /** Returns the latest late windows, oldest first. */
  public List<LateWindow> listWindows() {
    return List.copyOf(lateWindows);
  }

  private void retainWindow(LateWindow window) {
    LOG.info("Outputs were late, {}", window.describeDiagnosis());
    lateWindows.add(window);
    if (lateWindows.size() > MAX_RETAINED_COUNT) {
      lateWindows.removeFirst();
    }
  }

  private long computeInternalP99Ms() {
    return computeP99Ms(
        outputCountsByLatency.entrySet().stream()
            .map(entry -> new LatencyCount(entry.getKey(), entry.getValue())));
  }

  private Optional<LateWindow> diagnoseWindow() {
    long internalP99Ms = computeInternalP99Ms();
    long tracedP99Ms = computeTracedP99Ms(traces.stream());
    long p99Ms = Math.max(Math.max(internalP99Ms, tracedP99Ms), admissionLagMs);
    if (p99Ms <= limitMs) {
      return Optional.empty();
    }
    boolean isUnadmitted = admissionLagMs > 2 * Math.max(internalP99Ms, tracedP99Ms);
    if (isUnadmitted && failedNode != null) {
      String wait = WaitKind.PRODUCER.getLabel();
      return Optional.of(
          new LateWindow(
              (windowIndex + 1) * WINDOW_MS,
              p99Ms,
              wait,
              failedNode.value(),
              "failover",
              Map.of(wait, p99Ms),
              Map.of()));
    }
    if (stallsByNode.isEmpty()) {
      return Optional.empty(); // No worker has reported, so there is no node to name.
    }
    if (isUnadmitted || (tracedP99Ms <= limitMs && 2 * tracedP99Ms < p99Ms)) {
      return Optional.of(diagnoseWithoutTraces(p99Ms));
    }
    var waits =
        new WaitBreakdown(
            traces.stream()
                .filter(trace -> trace.getDurationMs() >= Math.min(limitMs, tracedP99Ms))
                .toList());
    // A cluster that is late by itself throttles its producers, whose wait is then only an effect.
    boolean isThrottling = internalP99Ms > limitMs && failedNode == null;
    WaitKind kind = waits.findLongestWait(each -> each != WaitKind.PRODUCER || !isThrottling);
    Cause cause = findCause(kind, waits);
    return Optional.of(
        new LateWindow(
            (windowIndex + 1) * WINDOW_MS,
            p99Ms,
            kind.getLabel(),
            cause.node.value(),
            cause.label,
            waits.getWaitsByLabel(),
            getStalls(cause.node).getMaximaByLabel()));
  }

  /** Traces are samples, so none may have followed a late output. */
  private LateWindow diagnoseWithoutTraces(long p99Ms) {
    NodeId node =
        Collections.max(
            stallsByNode.keySet(),
            Comparator.comparing((NodeId each) -> findQueueStall(each, p99Ms).isPresent())
                .thenComparingLong(each -> getStalls(each).getSaturatedMs())
                .thenComparingLong(each -> getStalls(each).getMaxLatencyMs()));
    Cause cause =
        failedNode != null
            ? new Cause(failedNode, "failover")
            : new Cause(node, findQueueStall(node, p99Ms).orElse("unknown"));
    return new LateWindow(
        (windowIndex + 1) * WINDOW_MS,
        p99Ms,
        "untraced",
        cause.node.value(),
        cause.label,
        Map.of(),
        getStalls(cause.node).getMaximaByLabel());
  }

  private Optional<String> findQueueStall(NodeId node, long waitMs) {
    return getStalls(node).findStall(WaitKind.QUEUE, waitMs);
  }

  private Cause findCause(WaitKind kind, WaitBreakdown waits) {
    long waitMs = waits.getWaitMs(kind);
    if (WAITS_FOR_OWNER.contains(kind)) {
      if (failedNode != null) {
        return new Cause(failedNode, "failover");
      }
      NodeId source =
          Collections.max(
              stallsByNode.keySet(),
              Comparator.comparingLong(node -> getStalls(node).getMigrationPauseMs()));
      if (NodeStalls.explainsWait(getStalls(source).getMigrationPauseMs(), waitMs)) {
        return new Cause(source, "migration");
      }
    }
    NodeId node = waits.findNode(kind);
    NodeId failed = failedNode != null ? failedNode : failedReplica;
    // A commit's trace names the replica that replaced the failed one.
    if (failed != null
        && (kind == WaitKind.COMMIT || kind == WaitKind.HANDOFF)
        && getStalls(node).findStall(kind, waitMs).isEmpty()) {
      return new Cause(failed, "failover");
    }
    // A handoff also waits if its receiver has backpressure from an overloaded worker.
    if (kind == WaitKind.HANDOFF && getStalls(node).findStall(kind, waitMs).isEmpty()) {
      NodeId busiest =
          Collections.max(
              stallsByNode.keySet(),
              Comparator.comparingLong(each -> getStalls(each).getSaturatedMs()));
      if (NodeStalls.explainsWait(getStalls(busiest).getSaturatedMs(), waitMs)) {
        node = busiest;
      }
    }
    return new Cause(node, getStalls(node).findCause(kind, waitMs));
  }

  private NodeStalls getStalls(NodeId node) {
    return stallsByNode.computeIfAbsent(node, _ -> new NodeStalls());
  }

  private static long computeP99Ms(Stream<LatencyCount> counts) {
    return Objects.requireNonNullElse(LatencyCount.computeQuantileMs(counts.toList(), 0.99), 0);
  }

  private static long computeTracedP99Ms(Stream<Trace> traces) {
    return computeP99Ms(
        traces.map(
            trace ->
                new LatencyCount(
                    Math.clamp(trace.getDurationMs(), 0, Integer.MAX_VALUE), trace.weight())));
  }
}
