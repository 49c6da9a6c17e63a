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

  private static final int MAX_PRODUCER_COUNT = 10_000;

  private final LinkedHashMap<Long, Long> minAgesMs = new LinkedHashMap<>();

  /** Returns the wait of the record at {@code position} in a batch, from 0 for the first to 1. */
  long estimateWaitMs(
      long producerId, long arrivalTimeMs, TimestampRange timestamps, double position) {
    long ageMs = arrivalTimeMs - timestamps.latestMs();
    long minAgeMs = minAgesMs.merge(producerId, ageMs, Math::min);
    if (minAgesMs.size() > MAX_PRODUCER_COUNT) {
      minAgesMs.pollFirstEntry();
    }
    if (producerId < 0 || Math.abs(minAgeMs) > MAX_CLOCK_OFFSET_MS) {
      return 0;
    }
    long spanMs = timestamps.latestMs() - timestamps.firstMs();
    return ageMs - minAgeMs + (spanMs > MAX_SPAN_MS ? 0 : Math.round((1 - position) * spanMs));
  }
}
