package dev.ebb.worker.output;

import java.time.Duration;

/**
 * Decides whether a channel's target is too slow for its input: it admits slices, but would need
 * seconds for those that wait. A target that admits none is down or moving, which is no congestion.
 */
final class CongestionDetector {
  /** Above what a target needs to catch up after a failover. */
  private static final long MAX_DRAIN_NANOS = Duration.ofSeconds(3).toNanos();

  private static final long MIN_MEASUREMENT_NANOS = Duration.ofMillis(500).toNanos();

  /** Throttled producers have a backlog of their own, which would fill the outbox at once. */
  private static final long HOLD_NANOS = Duration.ofSeconds(3).toNanos();

  private boolean isMeasuring;
  private long startNanos;
  private long drainedBytes;
  private long lastRefusalNanos;
  private boolean isCongested;

  boolean isCongested() {
    return isCongested;
  }

  void recordRefusal(long pendingBytes, long nowNanos) {
    if (!isMeasuring || drainedBytes == 0) {
      isMeasuring = true;
      startNanos = nowNanos;
      drainedBytes = 0;
    }
    long elapsedNanos = nowNanos - startNanos;
    isCongested |=
        elapsedNanos >= MIN_MEASUREMENT_NANOS
            && (double) pendingBytes / drainedBytes * elapsedNanos > MAX_DRAIN_NANOS;
    lastRefusalNanos = nowNanos;
  }

  void recordAcknowledgement(long freedBytes) {
    drainedBytes += freedBytes;
  }

  void advanceTime(long nowNanos) {
    if (isMeasuring && nowNanos - lastRefusalNanos > HOLD_NANOS) {
      reset();
    }
  }

  void reset() {
    isMeasuring = false;
    isCongested = false;
  }
}
