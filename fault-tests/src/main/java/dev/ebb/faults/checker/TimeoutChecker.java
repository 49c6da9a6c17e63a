package dev.ebb.faults.checker;

import dev.ebb.faults.history.Entry;
import java.util.Set;

/** Checks that each failed send is one of the client's timeouts, and that it had elapsed. */
final class TimeoutChecker {
  /** The errors by which the Java producer refuses an event that it has not transmitted. */
  private static final Set<String> REFUSAL_ERRORS =
      Set.of("TimeoutException", "BufferExhaustedException");

  /**
   * The errors by which it reports a delivery timeout. If the timeout is first noticed on a
   * retriable error, it reports that error.
   */
  private static final Set<String> TIMEOUT_ERRORS =
      Set.of(
          "TimeoutException",
          "NetworkException",
          "NotLeaderOrFollowerException",
          "NotEnoughReplicasException");

  /** Follows a delivery timeout, for the batches that were in flight behind the failed one. */
  private static final String UNKNOWN_OUTCOME_ERROR = "UnknownServerException";

  private final Report report;
  private long lastTimeoutMs = Long.MIN_VALUE;

  TimeoutChecker(Report report) {
    this.report = report;
  }

  /** Takes the failures in the order of the history. */
  void addFailure(Entry.Send send, Entry.Failure failure) {
    if (!isExpected(send, failure)) {
      report.addViolation(Promise.P3_EXPLICIT_BACKPRESSURE, "not retried: " + failure);
    }
  }

  private boolean isExpected(Entry.Send send, Entry.Failure failure) {
    long elapsedMs = failure.timeMs() - failure.batchStartMs();
    if (failure.isRefusal()) {
      return REFUSAL_ERRORS.contains(failure.error()) && elapsedMs >= Entry.Send.MAX_BLOCK_MS;
    }
    if (failure.error().equals(UNKNOWN_OUTCOME_ERROR)) {
      return send.hasShortTimeout() && failure.batchStartMs() <= lastTimeoutMs;
    }
    boolean isTimeout =
        send.hasShortTimeout()
            && TIMEOUT_ERRORS.contains(failure.error())
            && elapsedMs >= Entry.Send.SHORT_TIMEOUT_MS;
    if (isTimeout) {
      lastTimeoutMs = failure.timeMs();
    }
    return isTimeout;
  }
}
