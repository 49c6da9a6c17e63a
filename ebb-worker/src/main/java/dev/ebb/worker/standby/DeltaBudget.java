package dev.ebb.worker.standby;

/**
 * Limits the rate of a worker's deltas outside migrations, and thereby their CPU time on both
 * sides. A task that exceeds its part cuts less often, and loses its standby if it still lags.
 */
final class DeltaBudget {
  private static final long BYTES_PER_CORE_SECOND = 6 << 20;

  private final long bytesPerSecond;
  private long availableBytes;
  private long refillNanos;

  DeltaBudget(int coreCount, long nowNanos) {
    bytesPerSecond = coreCount * BYTES_PER_CORE_SECOND;
    availableBytes = bytesPerSecond;
    refillNanos = nowNanos;
  }

  void refillBytes(long nowNanos) {
    long addedBytes = (long) ((nowNanos - refillNanos) / 1e9 * bytesPerSecond);
    availableBytes = Math.min(availableBytes + addedBytes, bytesPerSecond);
    refillNanos = nowNanos;
  }

  boolean hasBytes() {
    return availableBytes > 0;
  }

  void consumeBytes(long byteCount) {
    availableBytes -= byteCount;
  }
}
