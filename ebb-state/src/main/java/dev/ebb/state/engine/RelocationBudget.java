package dev.ebb.state.engine;

import dev.ebb.cluster.io.EventLoop;

/**
 * Limits the runs that a task copies out of sparse bundles. After a move, every bundle counts as
 * sparse, and the new owner would otherwise download and upload all its small runs at once.
 */
final class RelocationBudget {
  private static final long INITIAL_BYTES = 256 << 10;
  private static final double BYTES_PER_SECOND = 16 << 10;

  private final EventLoop loop;
  private final long maxBytes;
  private long availableBytes;
  private long refillNanos;
  private long countedFlushBytes;

  /** {@code maxRunBytes} is the size of the largest bundled run. */
  RelocationBudget(EventLoop loop, long maxRunBytes, long flushedBytes) {
    this.loop = loop;
    maxBytes = Math.max(INITIAL_BYTES, maxRunBytes);
    availableBytes = INITIAL_BYTES;
    refillNanos = loop.getNanoTime();
    countedFlushBytes = flushedBytes;
  }

  /** Adds the bytes that the task has flushed since the last call, which make bundles sparse. */
  void refillBytes(long flushedBytes) {
    long nowNanos = loop.getNanoTime();
    long addedBytes = (long) ((nowNanos - refillNanos) / 1e9 * BYTES_PER_SECOND);
    availableBytes =
        Math.min(availableBytes + addedBytes, maxBytes) + flushedBytes - countedFlushBytes;
    refillNanos = nowNanos;
    countedFlushBytes = flushedBytes;
  }

  boolean tryConsume(long byteCount) {
    boolean isAvailable = byteCount <= availableBytes;
    availableBytes -= isAvailable ? byteCount : 0;
    return isAvailable;
  }
}
