package dev.ebb.gateway.kafka;

import dev.ebb.cluster.io.EventLoop;
import dev.ebb.worker.topic.InputSchedule;
import java.time.Duration;

/**
 * Times the requests of one producer by holding its responses. A client whose window of requests in
 * flight is full sends the next one when a response arrives. So if all responses leave at a tick,
 * all requests arrive in one burst, and each has the records of a whole interval.
 *
 * <p>Acknowledgements come later, but outputs do not wait for them. A client that pauses after a
 * response would miss the wave, so it is not paced. journal/producer-pacing.md has the
 * alternatives.
 */
final class ProducerPacer {
  /** The requests that an idempotent producer may have in flight. */
  private static final int MAX_WINDOW_SIZE = 5;

  /** A full batch of the default {@code batch.size} is rarely compressed to less. */
  private static final int MIN_FULL_BATCH_BYTES = 4 << 10;

  /** After a batch that only seemed full, none counts as full for this long. */
  private static final Duration FULL_BATCH_BACKOFF = Duration.ofSeconds(1);

  private static final Duration SUSPENSION_TIME = Duration.ofMillis(300);

  // Each response is evidence for or against pacing, and one late request must not end it.
  private static final int PROMPT_REQUEST_SCORE = 2;
  private static final int PACING_SCORE = 4;
  private static final int STREAMING_SCORE = 12;
  private static final int MAX_SCORE = 16;

  private final EventLoop loop;
  private final InputSchedule schedule;
  private final int maxNarrowedWindowSize;
  private final Runnable onReleased;

  // Requests are counted from the start of the connection, and pass these steps in order.
  private long receivedCount;
  private long dueCount;
  private long releasedCount;
  private long answeredCount;

  private long windowSize;
  private boolean combinesPartitions;
  private int largestBatchBytes;
  private long fullRequestCount;
  private long backoffEndNanos;
  private boolean isProgressCheckScheduled;
  private int score;
  private boolean isAwaitingRequest;
  private boolean wasWindowFull;
  private long requestNanos;
  private long burstStartNanos;
  private long responseNanos;
  private long resumeNanos;

  /** {@code onReleased} runs when {@link #trySendResponse} may succeed again. */
  ProducerPacer(
      EventLoop loop,
      InputSchedule schedule,
      boolean hasSlowAcknowledgements,
      Runnable onReleased) {
    maxNarrowedWindowSize = hasSlowAcknowledgements ? MAX_WINDOW_SIZE : 2;
    this.loop = loop;
    this.schedule = schedule;
    this.onReleased = onReleased;
    resumeNanos = loop.getNanoTime();
    requestNanos = resumeNanos;
    backoffEndNanos = resumeNanos;
    burstStartNanos = resumeNanos;
  }

  /** The Java client sends all of a worker's partitions in one request, and librdkafka does not. */
  void setSoftwareName(String name) {
    combinesPartitions = name.equals("apache-kafka-java");
  }

  /** Counts a request of any API. */
  void addRequest(RequestContent content) {
    boolean isFull = mayBeFull(content.maxBatchBytes());
    boolean isPaceable = content.recordCount() > 0 && !(isFull && fullRequestCount > 0);
    fullRequestCount = isFull ? fullRequestCount + 1 : 0;
    if (isFull) {
      releaseAll(); // The rest of this interval's records need another request.
    }
    if (isAwaitingRequest && isPaceable) {
      recordReaction();
    }
    if (content.recordCount() > 0 && (hasWaitedForWindow() || isFull)) {
      schedule.onUrgentRequest(this);
    }
    requestNanos = loop.getNanoTime();
    isAwaitingRequest = false;
    long requestCount = ++receivedCount;
    windowSize = Math.max(windowSize, receivedCount - answeredCount);
    wasWindowFull = receivedCount - answeredCount == windowSize;
    if (isPaceable && score >= PACING_SCORE && loop.getNanoTime() - resumeNanos >= 0) {
      schedule.whenInputIsDue(
          () -> {
            dueCount = requestCount;
            releaseDueResponses();
          });
    } else {
      releaseAll();
    }
  }

  /** Returns whether the next response may be sent, and if so counts it as sent. */
  boolean trySendResponse() {
    if (answeredCount >= releasedCount) {
      return false;
    }
    answeredCount++;
    isAwaitingRequest = true;
    responseNanos = loop.getNanoTime();
    return true;
  }

  /** Holds nothing while a partition moves, as the client then retries one batch per response. */
  void suspend() {
    resumeNanos = loop.getNanoTime() + SUSPENSION_TIME.toNanos();
    releaseAll();
  }

  void releaseAll() {
    releaseResponses(receivedCount);
  }

  /**
   * The client's {@code batch.size} is unknown, but no less than its largest batch so far. At a
   * steady load every paced batch is about that large, but little follows it when the window opens.
   */
  private boolean mayBeFull(int batchBytes) {
    long nowNanos = loop.getNanoTime();
    largestBatchBytes = Math.max(largestBatchBytes, batchBytes);
    if (combinesPartitions
        && fullRequestCount == 1
        && batchBytes > 0
        && batchBytes < largestBatchBytes / 4) {
      backoffEndNanos = nowNanos + FULL_BATCH_BACKOFF.toNanos();
    }
    return batchBytes >= Math.max(MIN_FULL_BATCH_BYTES, largestBatchBytes / 2)
        && nowNanos - backoffEndNanos >= 0;
  }

  /** Returns whether the request that arrives now is part of a burst after a blocked period. */
  private boolean hasWaitedForWindow() {
    long nowNanos = loop.getNanoTime();
    long timeoutNanos = schedule.getStragglerTimeoutNanos();
    if (wasWindowFull && nowNanos - requestNanos >= timeoutNanos) {
      burstStartNanos = nowNanos;
      return true;
    }
    return !combinesPartitions && nowNanos - burstStartNanos < timeoutNanos;
  }

  private void recordReaction() {
    long reactionNanos = loop.getNanoTime() - responseNanos;
    boolean isPrompt =
        receivedCount > answeredCount || reactionNanos <= schedule.getStragglerTimeoutNanos();
    score = Math.clamp(score + (isPrompt ? PROMPT_REQUEST_SCORE : -1L), 0, MAX_SCORE);
  }

  /**
   * Narrows the window to one request per tick, by holding a response for each further request that
   * it allows. Each of those delays acknowledgements by an interval, so their number is limited.
   */
  private void releaseDueResponses() {
    if (!combinesPartitions || windowSize > maxNarrowedWindowSize || score < STREAMING_SCORE) {
      releaseResponses(dueCount);
      return;
    }
    long requestCount = receivedCount;
    releaseResponses(Math.min(dueCount, requestCount - (windowSize - 1)));
    if (!isProgressCheckScheduled) {
      isProgressCheckScheduled = true;
      schedule.whenInputIsDue(() -> checkProgress(requestCount));
    }
  }

  private void checkProgress(long previousRequestCount) {
    isProgressCheckScheduled = false;
    if (receivedCount == previousRequestCount) { // The client may be waiting for the held response.
      score = Math.min(score, PACING_SCORE);
    }
    releaseDueResponses();
  }

  private void releaseResponses(long count) {
    if (count > releasedCount) {
      releasedCount = count;
      onReleased.run();
    }
  }
}
