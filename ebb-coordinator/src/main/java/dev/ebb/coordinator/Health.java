package dev.ebb.coordinator;

import dev.ebb.cluster.NodeId;
import dev.ebb.coordinator.diagnosis.Diagnosis;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/**
 * The cluster's most serious problem.
 *
 * @param state "stopped", "sink blocked", "connector failed", "hot key", "failure", "recovering",
 *     "overloaded", "late", "source stopped", "waiting", "degraded" or "healthy"
 */
public record Health(String state, String reason) {
  private static final long LATE_WINDOW_LIFETIME_MS = 30_000;

  /**
   * What the leader knows besides the status.
   *
   * @param awaitsOnlyMovedTasks whether some tasks do not run, and all of them have just moved
   * @param latencyP99Ms of the outputs that are too recent for a late window
   */
  record Symptoms(
      List<String> blockedSinks,
      Optional<String> recentFailure,
      boolean awaitsOnlyMovedTasks,
      List<NodeId> overloadedWorkers,
      long latencyP99Ms,
      long latencyLimitMs) {}

  static Health assessStatus(ClusterStatus status, Symptoms symptoms, long nowMs) {
    if (status.tasks().stopped() > 0) {
      return new Health("stopped", "tasks that wait for an operator: " + status.tasks().stopped());
    }
    if (!symptoms.blockedSinks.isEmpty()) {
      return new Health("sink blocked", symptoms.blockedSinks.getFirst());
    }
    for (ConnectorStatus connector : status.connectors()) {
      if (connector.hasFailed()) {
        return new Health("connector failed", connector.name() + ": " + connector.error());
      }
    }
    String keyLimit = status.diagnosis().keyLimit();
    if (keyLimit != null) {
      return new Health("hot key", keyLimit);
    }
    if (symptoms.recentFailure.isPresent()) {
      return new Health(
          "failure",
          symptoms.recentFailure.get() + (status.isReady() ? "; all tasks run again" : ""));
    }
    if (!status.isReady() && !symptoms.awaitsOnlyMovedTasks) {
      return new Health("recovering", "not all tasks are known to run");
    }
    if (!symptoms.overloadedWorkers.isEmpty()) {
      int otherCount = symptoms.overloadedWorkers.size() - 1;
      return new Health(
          "overloaded",
          "inputs wait for the CPU of "
              + symptoms.overloadedWorkers.getFirst()
              + (otherCount == 0 ? "" : " and " + otherCount + " more"));
    }
    return findLateOutputs(status, symptoms, nowMs)
        .or(() -> findStoppedSource(status))
        .or(() -> status.waits().stream().findFirst().map(wait -> new Health("waiting", wait)))
        .or(
            () ->
                Optional.of(new Health("waiting", "moved tasks replay their last inputs"))
                    .filter(_ -> symptoms.awaitsOnlyMovedTasks))
        .or(() -> findAbsentNode(status))
        .orElse(new Health("healthy", ""));
  }

  private static Optional<Health> findLateOutputs(
      ClusterStatus status, Symptoms symptoms, long nowMs) {
    Diagnosis.WaitingRecord oldest = status.diagnosis().oldestRecord();
    if (oldest != null) {
      return Optional.of(
          new Health(
              "late", "a record has waited for " + oldest.ageMs() + " ms " + oldest.location()));
    }
    return status.lateWindows().reversed().stream()
        .filter(window -> nowMs - window.endTimeMs() < LATE_WINDOW_LIFETIME_MS)
        .map(window -> "p99 " + window.latencyP99Ms() + " ms, cause " + window.cause())
        .findFirst()
        .or(
            () ->
                Optional.of("p99 " + symptoms.latencyP99Ms + " ms in the last seconds")
                    .filter(_ -> symptoms.latencyP99Ms > symptoms.latencyLimitMs))
        .map(reason -> new Health("late", reason));
  }

  private static Optional<Health> findStoppedSource(ClusterStatus status) {
    return status.sources().stream()
        .filter(source -> !source.stoppedPartitions().isEmpty())
        .map(
            source ->
                new Health(
                    "source stopped",
                    source
                        .findActiveConnector(status.connectors())
                        .map(
                            each ->
                                each.name()
                                    + ": "
                                    + Objects.requireNonNullElse(each.error(), each.state()))
                        .orElse("the connector of '" + source.name() + "' does not report")))
        .findFirst();
  }

  /** A fenced worker is replaced, but a coordinator is missing from the quorum until it returns. */
  private static Optional<Health> findAbsentNode(ClusterStatus status) {
    return status.nodes().stream()
        .filter(
            node ->
                node.state().equals("unreachable")
                    || (node.state().equals("fenced") && node.roles().contains("coordinator")))
        .map(node -> new Health("degraded", "node-" + node.id() + " is " + node.state()))
        .findFirst();
  }
}
