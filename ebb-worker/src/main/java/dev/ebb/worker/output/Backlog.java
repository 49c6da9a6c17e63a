package dev.ebb.worker.output;

import java.time.Duration;

/** The slices of a channel from a refusal until the target has admitted all of them. */
final class Backlog {
  /** Above what a target needs to catch up after a failover. */
  private static final long MAX_DRAIN_NANOS = Duration.ofSeconds(3).toNanos();

  private static final long MIN_MEASUREMENT_NANOS = Duration.ofMillis(500).toNanos();

  private long startNanos;
  private long lastRefusalNanos;
  private long drainedBytes;

  void recordRefusal(long nowNanos) {
    lastRefusalNanos = nowNanos;
    if (drainedBytes == 0) {
      startNanos = nowNanos;
    }
  }

  void recordAcknowledgement(long freedBytes) {
    drainedBytes += freedBytes;
  }

  /** A target that admits nothing is down or moving, and does not count as overloaded. */
  boolean isTargetOverloaded(long pendingBytes) {
    long elapsedNanos = lastRefusalNanos - startNanos;
    return elapsedNanos >= MIN_MEASUREMENT_NANOS
        && (double) pendingBytes / drainedBytes * elapsedNanos > MAX_DRAIN_NANOS;
  }
}
