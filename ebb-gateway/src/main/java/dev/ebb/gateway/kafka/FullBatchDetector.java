package dev.ebb.gateway.kafka;

import java.time.Duration;

/**
 * Guesses whether a producer's batches have reached its {@code batch.size}, so that it has more
 * records queued. That size is unknown, but no less than the largest batch so far.
 */
final class FullBatchDetector {
  /** A full batch of the default {@code batch.size} is rarely compressed to less. */
  private static final int MIN_FULL_BATCH_BYTES = 4 << 10;

  /** After a batch that only seemed full, none counts as full for this long. */
  private static final long BACKOFF_NANOS = Duration.ofSeconds(1).toNanos();

  /** A further request costs little beside a batch of this size, so no backoff applies to it. */
  private static final int LARGE_BATCH_BYTES = 64 << 10;

  /** Consecutive large batches within this time come from a queue, and end the backoff. */
  private static final long MAX_BURST_GAP_NANOS = Duration.ofMillis(10).toNanos();

  private int largestBatchBytes;
  private long fullRequestCount;
  private long backoffEndNanos = Long.MIN_VALUE;
  private long burstEndNanos = Long.MIN_VALUE;

  /** Adds a request's largest batch, and returns how many requests in a row have had a full one. */
  long countFullRequests(int batchBytes, long nowNanos) {
    largestBatchBytes = Math.max(largestBatchBytes, batchBytes);
    // At a steady load every paced batch seems full, but little follows it when the window opens.
    if (fullRequestCount == 1 && batchBytes < largestBatchBytes / 4) {
      backoffEndNanos = nowNanos + BACKOFF_NANOS;
    }
    boolean seemsFull = batchBytes >= Math.max(MIN_FULL_BATCH_BYTES, largestBatchBytes / 2);
    if (seemsFull && nowNanos < burstEndNanos) {
      backoffEndNanos = nowNanos;
    }
    burstEndNanos = seemsFull ? nowNanos + MAX_BURST_GAP_NANOS : nowNanos;
    boolean isFull = seemsFull && (nowNanos >= backoffEndNanos || batchBytes >= LARGE_BATCH_BYTES);
    fullRequestCount = isFull ? fullRequestCount + 1 : 0;
    return fullRequestCount;
  }
}
