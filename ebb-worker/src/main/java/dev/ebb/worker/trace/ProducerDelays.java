package dev.ebb.worker.trace;

import dev.ebb.worker.topic.TimestampRange;
import java.util.LinkedHashMap;

/**
 * Estimates how long records have waited in their producers. A producer's clock has an unknown
 * offset, so the lowest age of its records counts as no wait.
 */
final class ProducerDelays {
  /** A producer whose batches are all older sets its own timestamps, which show no wait. */
  private static final long MAX_CLOCK_OFFSET_MS = 1000;

  /** A batch whose timestamps span more has event times, and not the times of sending. */
  private static final long MAX_SPAN_MS = 5000;

  /** Unless this many consecutive batches of its producer have spanned under a second. */
  private static final int MIN_SHORT_BATCH_COUNT = 20;

  /** Even then, a Kafka producer gives up on a record after this time by default. */
  private static final long MAX_DELIVERY_MS = 120_000;

  private static final int MAX_PRODUCER_COUNT = 10_000;

  private static final class History {
    long minAgeMs = Long.MAX_VALUE;
    int shortBatchCount;
  }

  private final LinkedHashMap<Long, History> histories = new LinkedHashMap<>();

  /** Returns the wait of the record at {@code position} in a batch, from 0 for the first to 1. */
  long estimateWaitMs(
      long producerId, long arrivalTimeMs, TimestampRange timestamps, double position) {
    long ageMs = arrivalTimeMs - timestamps.latestMs();
    History history = histories.computeIfAbsent(producerId, _ -> new History());
    history.minAgeMs = Math.min(history.minAgeMs, ageMs);
    if (histories.size() > MAX_PRODUCER_COUNT) {
      histories.pollFirstEntry();
    }
    if (producerId < 0 || Math.abs(history.minAgeMs) > MAX_CLOCK_OFFSET_MS) {
      return 0;
    }
    long spanMs = timestamps.latestMs() - timestamps.firstMs();
    if (history.shortBatchCount < MIN_SHORT_BATCH_COUNT) {
      history.shortBatchCount = spanMs < MAX_CLOCK_OFFSET_MS ? history.shortBatchCount + 1 : 0;
    }
    boolean hasSendTimes =
        spanMs <= MAX_SPAN_MS
            || (history.shortBatchCount == MIN_SHORT_BATCH_COUNT && spanMs <= MAX_DELIVERY_MS);
    return ageMs - history.minAgeMs + (hasSendTimes ? Math.round((1 - position) * spanMs) : 0);
  }
}
