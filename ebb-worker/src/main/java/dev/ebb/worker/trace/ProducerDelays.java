package dev.ebb.worker.trace;

import java.util.LinkedHashMap;

/**
 * Estimates how long batches have waited in their producers. A producer's clock has an unknown
 * offset, so the lowest age of its batches counts as no wait.
 */
final class ProducerDelays {
  /** A producer whose batches are all older sets its own timestamps, which show no wait. */
  private static final long MAX_CLOCK_OFFSET_MS = 1000;

  private static final int MAX_PRODUCER_COUNT = 10_000;

  private final LinkedHashMap<Long, Long> minAgesMs = new LinkedHashMap<>();

  /** Returns the wait of a batch whose latest timestamp was {@code ageMs} old at its arrival. */
  long estimateWaitMs(long producerId, long ageMs) {
    long minAgeMs = minAgesMs.merge(producerId, ageMs, Math::min);
    if (minAgesMs.size() > MAX_PRODUCER_COUNT) {
      minAgesMs.pollFirstEntry();
    }
    return producerId >= 0 && Math.abs(minAgeMs) <= MAX_CLOCK_OFFSET_MS ? ageMs - minAgeMs : 0;
  }
}
