package dev.ebb.worker.output;

import java.time.Duration;

/** The slices of a channel from a refusal until the target has admitted all of them. */
final class Backlog {
  private static final long MAX_DRAIN_NANOS = Duration.ofSeconds(3).toNanos();

  private static final long MIN_MEASUREMENT_NANOS = Duration.ofMillis(500).toNanos();
  private static final long FULL_MEASUREMENT_NANOS = Duration.ofSeconds(3).toNanos();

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

  /**
   * A target that admits nothing is down or moving, and does not count as overloaded. One with cold
   * code or state is slow only briefly, so a shorter measurement needs a longer drain time.
   */
  boolean isTargetOverloaded() {
    long laterBytes = pendingBytes - Math.max(0, outageBytes - drainedBytes);
    long elapsedNanos = lastRefusalNanos - startNanos;
    double confidence = Math.min(1, (double) elapsedNanos / FULL_MEASUREMENT_NANOS);
    return elapsedNanos >= MIN_MEASUREMENT_NANOS
        && confidence * laterBytes / drainedBytes * elapsedNanos > MAX_DRAIN_NANOS;
  }
}
