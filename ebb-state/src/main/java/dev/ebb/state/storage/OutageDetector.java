package dev.ebb.state.storage;

import java.time.Duration;

/** Tells from a worker's reads whether the object store is down, be it failing or hanging. */
final class OutageDetector {
  private static final long ANSWER_TIMEOUT_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long PROBE_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

  /** Each hanging request occupies a thread or a connection until the client's timeout. */
  private static final int MAX_HANGING_REQUEST_COUNT = 16;

  private int requestCount;
  private long lastRequestNanos;

  /** Whether a request has started since the last answer, and when that counts as an outage. */
  private boolean isAwaitingAnswer;

  private long answerDeadlineNanos;

  /** {@code transferNanos} extends the timeout of a long range. */
  void recordRequest(long nowNanos, long transferNanos) {
    requestCount++;
    lastRequestNanos = nowNanos;
    if (!isAwaitingAnswer) {
      isAwaitingAnswer = true;
      answerDeadlineNanos = nowNanos + ANSWER_TIMEOUT_NANOS + transferNanos;
    }
  }

  /** A report that the object is missing is an answer too. */
  void recordResult(boolean isAnswer) {
    requestCount--;
    isAwaitingAnswer &= !isAnswer;
  }

  boolean isStoreDown(long nowNanos) {
    return isAwaitingAnswer && nowNanos - answerDeadlineNanos >= 0;
  }

  /** Returns whether a request should start only to learn whether the outage has ended. */
  boolean isProbeDue(long nowNanos) {
    return nowNanos - lastRequestNanos >= PROBE_INTERVAL_NANOS;
  }

  boolean admitsRequest(long nowNanos) {
    return !isStoreDown(nowNanos)
        || requestCount < MAX_HANGING_REQUEST_COUNT
        || isProbeDue(nowNanos);
  }
}
