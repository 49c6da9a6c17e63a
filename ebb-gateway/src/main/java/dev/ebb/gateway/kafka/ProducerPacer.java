package dev.ebb.gateway.kafka;

import dev.ebb.cluster.io.EventLoop;
import dev.ebb.worker.topic.InputSchedule;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;

/**
 * Times the requests of one producer by holding its responses. A client whose window of requests in
 * flight is full sends the next one when a response arrives. So if all responses leave at a tick,
 * all requests arrive in one burst, and each has the records of a whole interval.
 *
 * <p>Acknowledgements come later, but outputs do not wait for them. A client that pauses after a
 * response would miss the wave, so it is not paced. journal/decisions/producer-pacing.md has the
 * alternatives.
 */
final class ProducerPacer {
  /** The requests that an idempotent producer may have in flight. */
  private static final int MAX_WINDOW_SIZE = 5;

  /** More requests than this take a whole interval even if no response is held. */
  private static final int MAX_REQUESTS_PER_WAVE = 32;

  private static final int MAX_NARROWED_WINDOW_SIZE = 2;

  private static final Duration PARTITION_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration SUSPENSION_TIME = Duration.ofMillis(300);

  // Each response is evidence for or against pacing, and one late request must not end it.
  private static final int PROMPT_REQUEST_SCORE = 2;
  private static final int PACING_SCORE = 4;
  private static final int STREAMING_SCORE = 12;
  private static final int MAX_SCORE = 16;

  private final EventLoop loop;
  private final InputSchedule schedule;
  private final boolean hasSlowAcknowledgements;
  private final Runnable onReleased;
  private final FullBatchDetector fullBatches = new FullBatchDetector();

  /** The time of the latest request for each partition that needs one of its own. */
  private final Map<TopicPartition, Long> separatePartitions = new HashMap<>();

  // Requests are counted from the start of the connection, and pass these steps in order.
  private long receivedCount;
  private long dueCount;
  private long releasedCount;
  private long answeredCount;

  private long windowSize;
  private boolean combinesPartitions;
  private long fullRequestCount;
  private long waveStartCount;
  private long urgentCount;
  private boolean isProgressCheckScheduled;
  private boolean isPausedUntilTick;
  private int score;
  private boolean isAwaitingRequest;
  private boolean wasWindowFull;
  private long requestNanos;
  private long responseNanos;
  private long resumeNanos;

  /** {@code onReleased} runs when {@link #trySendResponse} may succeed again. */
  ProducerPacer(
      EventLoop loop,
      InputSchedule schedule,
      boolean hasSlowAcknowledgements,
      Runnable onReleased) {
    this.hasSlowAcknowledgements = hasSlowAcknowledgements;
    this.loop = loop;
    this.schedule = schedule;
    this.onReleased = onReleased;
    resumeNanos = loop.getNanoTime();
    requestNanos = resumeNanos;
  }

  /** The Java client sends all of a worker's partitions in one request, and librdkafka does not. */
  void setSoftwareName(String name) {
    combinesPartitions = name.equals("apache-kafka-java");
  }

  /** Counts a request of any API. */
  void addRequest(RequestContent content) {
    long requestCount = ++receivedCount;
    windowSize = Math.max(windowSize, receivedCount - answeredCount);
    if (content.recordCount() == 0) {
      releaseAll();
      return;
    }
    if (!combinesPartitions
        && content.partition() != null
        && separatePartitions.size() < MAX_REQUESTS_PER_WAVE) {
      separatePartitions.put(content.partition(), loop.getNanoTime());
    }
    fullRequestCount = fullBatches.countFullRequests(content.maxBatchBytes(), loop.getNanoTime());
    if (isAwaitingRequest) {
      recordReaction();
    }
    if (fullRequestCount > 0 || isRequestUrgent()) {
      urgentCount = requestCount;
      schedule.onUrgentRequest(this);
    }
    requestNanos = loop.getNanoTime();
    wasWindowFull = isWindowFull();
    if (score < PACING_SCORE || requestNanos - resumeNanos < 0 || fullRequestCount > 1) {
      releaseAll();
      return;
    }
    schedule.whenInputIsDue(() -> startWave(requestCount));
    if (requestCount + windowSize <= getWaveEndCount()) {
      releaseAll();
    } else if (fullRequestCount > 0) {
      releaseResponses(
          requestCount - 1); // The rest of this interval's records need another request.
    }
  }

  /** Returns whether the client needs several requests for one wave. */
  boolean expectsBursts() {
    return separatePartitions.size() > 1;
  }

  boolean canSendResponse() {
    return answeredCount < releasedCount && !isPausedUntilTick;
  }

  /** Returns whether the next response may be sent, and if so counts it as sent. */
  boolean trySendResponse() {
    if (!canSendResponse()) {
      return false;
    }
    if (shouldSpreadResponses()) {
      isPausedUntilTick = true;
      schedule.whenInputIsDue(this::endPause);
    }
    answeredCount++;
    isAwaitingRequest = true;
    responseNanos = loop.getNanoTime();
    return true;
  }

  /** Holds nothing after a failover, as the client then retries one batch per response. */
  void suspend() {
    resumeNanos = loop.getNanoTime() + SUSPENSION_TIME.toNanos();
    endPause();
    releaseAll();
  }

  void releaseAll() {
    releaseResponses(receivedCount);
  }

  /**
   * Returns whether the latest request belongs to a wave, or would keep its client from the next.
   */
  private boolean isRequestUrgent() {
    boolean hasWaitedForWindow =
        wasWindowFull && loop.getNanoTime() - requestNanos >= schedule.getStragglerTimeoutNanos();
    boolean blocksClient = isWindowFull() && urgentCount <= answeredCount;
    return hasWaitedForWindow || blocksClient || receivedCount <= getWaveEndCount();
  }

  private boolean isWindowFull() {
    return receivedCount - answeredCount == windowSize;
  }

  private long getWaveEndCount() {
    return waveStartCount + separatePartitions.size();
  }

  private void startWave(long requestCount) {
    dueCount = requestCount;
    waveStartCount = receivedCount;
    long minNanos = loop.getNanoTime() - PARTITION_TIMEOUT.toNanos();
    separatePartitions.values().removeIf(nanos -> nanos < minNanos);
    releaseDueResponses();
  }

  private void recordReaction() {
    isAwaitingRequest = false;
    long reactionNanos = loop.getNanoTime() - responseNanos;
    boolean isPrompt =
        receivedCount > answeredCount + 1 || reactionNanos <= schedule.getStragglerTimeoutNanos();
    score = Math.clamp(score + (isPrompt ? PROMPT_REQUEST_SCORE : -1L), 0, MAX_SCORE);
  }

  /**
   * Narrows the window to one request per tick, by holding a response for each further request that
   * it allows. Each of those delays acknowledgements by an interval, so their number is limited.
   */
  private void releaseDueResponses() {
    if (!combinesPartitions || windowSize > MAX_NARROWED_WINDOW_SIZE || score < STREAMING_SCORE) {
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
    boolean couldSend =
        answeredCount == releasedCount
            && loop.getNanoTime() - responseNanos >= schedule.getStragglerTimeoutNanos();
    if (receivedCount == previousRequestCount && couldSend) { // It may wait for the held response.
      score = Math.min(score, PACING_SCORE);
    }
    releaseDueResponses();
  }

  /**
   * Acknowledgements that wait for a handoff become ready together. If they also left together, the
   * client would refill its window in one burst, and then be blocked for several ticks again.
   */
  private boolean shouldSpreadResponses() {
    return hasSlowAcknowledgements
        && combinesPartitions
        && receivedCount - answeredCount >= MAX_WINDOW_SIZE
        && fullRequestCount < MAX_WINDOW_SIZE
        && loop.getNanoTime() - resumeNanos >= 0;
  }

  private void endPause() {
    if (isPausedUntilTick) {
      isPausedUntilTick = false;
      onReleased.run();
    }
  }

  private void releaseResponses(long count) {
    if (count > releasedCount) {
      releasedCount = count;
      onReleased.run();
    }
  }
}
