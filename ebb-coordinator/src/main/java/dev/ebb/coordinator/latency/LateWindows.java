package dev.ebb.coordinator.latency;

import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.control.WorkerReport;
import dev.ebb.cluster.control.WorkerReport.LatencyCount;
import dev.ebb.cluster.trace.Stall;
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
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Divides the workers' reports into windows of wall-clock time, and diagnoses the late ones. */
public final class LateWindows {
  private static final Logger LOG = LoggerFactory.getLogger(LateWindows.class);
  private static final long WINDOW_MS = 10_000;
  private static final int MAX_RETAINED_COUNT = 12;
  private static final String FAILOVER = "failover";
  private static final String LOST_QUORUM = "lost_quorum";

  /** The clients of a moved partition take up to this long to reach its next owner. */
  private static final long MAX_REDIRECT_MS = 2000;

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
  private long timeMs;
  private long longestDelayMs;
  private long longestDelayStartMs;
  private @Nullable Failover ownerFailover;
  private @Nullable Failover replicaFailover;
  private @Nullable Failover quorumLoss;

  /** The p99 of the latest window that no failure explains, or 0 if that was on time. */
  private long previousDelayMs;

  /** The lower of two such values, since one window may have the delay before a fencing. */
  private long lastingDelayMs;

  public LateWindows(Duration latencyLimit, long nowMs) {
    limitMs = latencyLimit.toMillis();
    windowIndex = nowMs / WINDOW_MS;
    timeMs = nowMs;
  }

  public void addReport(NodeId node, WorkerReport report) {
    for (LatencyCount count : report.outputLatencies()) {
      outputCountsByLatency.merge(count.latencyMs(), count.recordCount(), Long::sum);
      updateLongestDelay(count.latencyMs());
    }
    report.traces().traces().forEach(trace -> updateLongestDelay(trace.getDurationMs()));
    traces.addAll(report.traces().traces());
    getStalls(node).addReport(report);
    latestReports.put(node, report);
  }

  /** Reports that {@code node} was fenced while it had tasks. */
  public void addFailure(NodeId node) {
    ownerFailover = new Failover(node, timeMs, lastingDelayMs, limitMs);
  }

  /** Reports that {@code node} was fenced while it had no tasks, so that only commits waited. */
  public void addReplicaFailure(NodeId node) {
    replicaFailover = new Failover(node, timeMs, lastingDelayMs, limitMs);
  }

  /** Reports that the coordinators had no quorum until {@code leader} was elected. */
  public void addLostQuorum(NodeId leader) {
    quorumLoss = new Failover(leader, timeMs, lastingDelayMs, limitMs);
  }

  /** Reports how long records have waited outside the workers, where no trace follows them. */
  public void addAdmissionLag(long p99Ms) {
    admissionLagMs = Math.max(admissionLagMs, p99Ms);
    updateLongestDelay(p99Ms);
  }

  /** Reports the delay that clients see now, which shows when a failover has ended. */
  public void addDelay(long delayMs, BooleanSupplier areAllTasksRunning, long nowMs) {
    timeMs = nowMs;
    Stream.of(ownerFailover, replicaFailover, quorumLoss)
        .<Failover>flatMap(Stream::ofNullable)
        .forEach(failover -> failover.addDelay(delayMs, areAllTasksRunning, nowMs));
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
    Optional<LateWindow> window = diagnoseWindow().map(this::blameLostQuorum);
    window.ifPresent(this::retainWindow);
    windowIndex = nowMs / WINDOW_MS;
    if (window.filter(late -> Set.of(FAILOVER, LOST_QUORUM).contains(late.cause())).isEmpty()) {
      long delayMs = window.map(LateWindow::latencyP99Ms).orElse(0L);
      lastingDelayMs = Math.min(previousDelayMs, delayMs);
      previousDelayMs = delayMs;
    }
    longestDelayMs = 0;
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

  private void updateLongestDelay(long delayMs) {
    if (delayMs >= longestDelayMs) {
      longestDelayMs = delayMs;
      longestDelayStartMs = timeMs - delayMs;
    }
  }

  /** Returns the node of {@code failover} if that explains this window's longest delay. */
  private @Nullable NodeId findFailedNode(@Nullable Failover failover) {
    return failover != null && failover.explainsDelay(longestDelayStartMs)
        ? failover.getNode()
        : null;
  }

  /** The stalls and failovers that follow such an outage are its effects. */
  private LateWindow blameLostQuorum(LateWindow window) {
    NodeId leader = findFailedNode(quorumLoss);
    return leader == null ? window : window.withCause(leader.value(), LOST_QUORUM);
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
    NodeId failedNode = findFailedNode(ownerFailover);
    boolean isUnadmitted = admissionLagMs > 2 * Math.max(internalP99Ms, tracedP99Ms);
    if (isUnadmitted && failedNode != null) {
      String wait = WaitKind.PRODUCER.getLabel();
      return Optional.of(
          new LateWindow(
              (windowIndex + 1) * WINDOW_MS,
              p99Ms,
              wait,
              failedNode.value(),
              FAILOVER,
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
    // If they still have a backlog once it is on time, no other wait explains anything.
    long producerMs = waits.getWaitMs(WaitKind.PRODUCER);
    boolean hasOnlyBacklog =
        producerMs > NodeStalls.MIN_BACKLOG_MS && waits.sumWaitsMs() - producerMs <= limitMs;
    boolean isThrottling = internalP99Ms > limitMs && failedNode == null && !hasOnlyBacklog;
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
    NodeId failedNode = findFailedNode(ownerFailover);
    Cause cause =
        failedNode != null
            ? new Cause(failedNode, FAILOVER)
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
    NodeId node = waits.findNode(kind);
    NodeId failed = findFailedNode(ownerFailover);
    if (failed == null && (kind == WaitKind.COMMIT || kind == WaitKind.HANDOFF)) {
      failed = findFailedNode(replicaFailover);
    }
    // Traces name the successors of a failed node, and its work causes all their stalls but one.
    if (failed != null
        && !getStalls(node).findStall(kind, waitMs).equals(Optional.of(Stall.DISK.getLabel()))) {
      return new Cause(failed, FAILOVER);
    }
    if (WAITS_FOR_OWNER.contains(kind)) {
      NodeId source =
          Collections.max(
              stallsByNode.keySet(),
              Comparator.comparingLong(each -> getStalls(each).getMigrationPauseMs()));
      long pauseMs = getStalls(source).getMigrationPauseMs();
      if (NodeStalls.explainsWait(pauseMs, waits.sumWaitsMs())
          && waitMs <= pauseMs + MAX_REDIRECT_MS) {
        return new Cause(source, "migration");
      }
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
