package dev.ebb.coordinator;

import java.util.Optional;

/**
 * The cluster's most serious problem.
 *
 * @param state "stopped", "failure", "recovering", "late", "source stopped" or "healthy"
 */
public record Health(String state, String reason) {
  private static final long LATE_WINDOW_LIFETIME_MS = 30_000;

  static Health assessStatus(ClusterStatus status, Optional<String> recentFailure, long nowMs) {
    if (status.tasks().stopped() > 0) {
      return new Health("stopped", "tasks that wait for an operator: " + status.tasks().stopped());
    }
    if (recentFailure.isPresent()) {
      return new Health(
          "failure", recentFailure.get() + (status.isReady() ? "; all tasks run again" : ""));
    }
    if (!status.isReady()) {
      return new Health("recovering", "not all tasks are running");
    }
    return status.lateWindows().reversed().stream()
        .filter(window -> nowMs - window.endTimeMs() < LATE_WINDOW_LIFETIME_MS)
        .map(
            window ->
                new Health("late", "p99 " + window.latencyP99Ms() + " ms, cause " + window.cause()))
        .findFirst()
        .or(() -> findStoppedSource(status))
        .orElse(new Health("healthy", ""));
  }

  private static Optional<Health> findStoppedSource(ClusterStatus status) {
    return status.sources().stream()
        .filter(source -> !source.stoppedPartitions().isEmpty())
        .map(
            source ->
                new Health(
                    "source stopped", "the connector of '" + source.name() + "' does not report"))
        .findFirst();
  }
}
