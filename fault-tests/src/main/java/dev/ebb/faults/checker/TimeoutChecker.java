package dev.ebb.faults.checker;

import dev.ebb.faults.history.Entry;
import dev.ebb.faults.pipeline.EventId;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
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

  /**
   * Follows a delivery timeout: for the batches that were in flight behind the failed one, and for
   * the next batch of its partition, if the client left a sequence gap.
   */
  private static final String UNKNOWN_OUTCOME_ERROR = "UnknownServerException";

  /** The only timeout after which the client can keep its epoch, and so leave a sequence gap. */
  private static final String EXPIRY_ERROR = "TimeoutException";

  private record Batch(int partition, long startMs) {}

  private final Report report;

  /** The partitions whose next batch may follow a sequence gap. */
  private final Set<Integer> partitionsWithGap = new HashSet<>();

  private final Set<Batch> batchesAfterGap = new HashSet<>();
  private final Set<EventId> eventsAfterGap = new HashSet<>();

  /** A timeout makes the client renumber the batches in flight only for its own partition. */
  private final Map<Integer, Long> lastTimeoutMsByPartition = new HashMap<>();

  TimeoutChecker(Report report) {
    this.report = report;
  }

  /** An acknowledgement proves that its partition has no sequence gap. */
  void addAcknowledgement(Entry.Send send, Entry.Acknowledgement acknowledgement) {
    if (send.hasShortTimeout()) {
      partitionsWithGap.remove(acknowledgement.partition());
    }
  }

  /** Takes the failures in the order of the history. */
  void addFailure(Entry.Send send, Entry.Failure failure) {
    if (!isExpected(send, failure)) {
      report.addViolation(Promise.P3_EXPLICIT_BACKPRESSURE, "not retried: " + failure);
    }
  }

  /**
   * Returns false if the event never left the client, or only a sequence gap explains its error.
   */
  boolean allowsEffect(Entry.Failure failure) {
    return !failure.isRefusal() && !eventsAfterGap.contains(failure.event());
  }

  private boolean isExpected(Entry.Send send, Entry.Failure failure) {
    long elapsedMs = failure.timeMs() - failure.batchStartMs();
    if (failure.isRefusal()) {
      return REFUSAL_ERRORS.contains(failure.error()) && elapsedMs >= Entry.Send.MAX_BLOCK_MS;
    }
    if (failure.error().equals(UNKNOWN_OUTCOME_ERROR)) {
      return send.hasShortTimeout() && followsTimeout(failure);
    }
    boolean isTimeout =
        send.hasShortTimeout()
            && TIMEOUT_ERRORS.contains(failure.error())
            && elapsedMs >= Entry.Send.SHORT_TIMEOUT_MS;
    if (isTimeout) {
      lastTimeoutMsByPartition.put(failure.partition(), failure.timeMs());
      if (failure.error().equals(EXPIRY_ERROR)) {
        partitionsWithGap.add(failure.partition());
      }
    }
    return isTimeout;
  }

  private boolean followsTimeout(Entry.Failure failure) {
    boolean followsGap = followsGap(failure);
    boolean wasInFlight =
        failure.batchStartMs()
            <= lastTimeoutMsByPartition.getOrDefault(failure.partition(), Long.MIN_VALUE);
    if (followsGap && !wasInFlight) {
      eventsAfterGap.add(failure.event());
    }
    return followsGap || wasInFlight;
  }

  /** The error makes the client raise its epoch, so a gap explains the failure of one batch. */
  private boolean followsGap(Entry.Failure failure) {
    var batch = new Batch(failure.partition(), failure.batchStartMs());
    if (partitionsWithGap.remove(failure.partition())) {
      batchesAfterGap.add(batch);
    }
    return batchesAfterGap.contains(batch);
  }
}
