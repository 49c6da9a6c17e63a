package dev.ebb.worker.output;

import java.time.Duration;

/** The slices of a channel from a refusal until the target has admitted all of them. */
final class Backlog {
  private static final long MAX_DRAIN_NANOS = Duration.ofSeconds(3).toNanos();

  private static final long MIN_MEASUREMENT_NANOS = Duration.ofMillis(500).toNanos();

  private final boolean followsOutage;
  private long startNanos;
  private long lastRefusalNanos;
  private long drainedBytes;
  private long pendingBytes;
  private long outageBytes;

  /** What has queued during an outage of the target says nothing about the target's speed. */
  Backlog(boolean followsOutage) {
    this.followsOutage = followsOutage;
  }

  void recordRefusal(long nowNanos, long queuedBytes) {
    lastRefusalNanos = nowNanos;
    pendingBytes = queuedBytes;
    if (drainedBytes == 0) {
      startNanos = nowNanos;
      outageBytes = followsOutage ? queuedBytes : 0;
    }
  }

  void recordAcknowledgement(long freedBytes) {
    drainedBytes += freedBytes;
  }

  /** A target that admits nothing is down or moving, and does not count as overloaded. */
  boolean isTargetOverloaded() {
    long laterBytes = pendingBytes - Math.max(0, outageBytes - drainedBytes);
    long elapsedNanos = lastRefusalNanos - startNanos;
    return elapsedNanos >= MIN_MEASUREMENT_NANOS
        && (double) laterBytes / drainedBytes * elapsedNanos > MAX_DRAIN_NANOS;
  }
}
