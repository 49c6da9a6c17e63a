package dev.ebb.state.engine;

import dev.ebb.cluster.io.EventLoop;

/**
 * Limits what a task copies out of sparse bundles. After a move, every bundle counts as sparse, and
 * the new owner would otherwise upload all its small runs and its working set again at once.
 */
final class RelocationBudget {
  private static final long INITIAL_BYTES = 256 << 10;
  private static final double BYTES_PER_SECOND = 16 << 10;

  private final EventLoop loop;
  private final long maxBytes;
  private long availableBytes;
  private long refillNanos;
  private long countedBytes;

  /** It saves up to {@code maxSectionBytes}, which then suffice for a copy of any size. */
  RelocationBudget(EventLoop loop, long maxSectionBytes, long writtenBytes) {
    this.loop = loop;
    maxBytes = Math.max(INITIAL_BYTES, maxSectionBytes);
    availableBytes = INITIAL_BYTES;
    refillNanos = loop.getNanoTime();
    countedBytes = writtenBytes;
  }

  /** Adds the bytes that the task has written since the last call, which make bundles sparse. */
  void refillBytes(long writtenBytes) {
    long nowNanos = loop.getNanoTime();
    long addedBytes = (long) ((nowNanos - refillNanos) / 1e9 * BYTES_PER_SECOND);
    availableBytes = Math.min(availableBytes + addedBytes, maxBytes) + writtenBytes - countedBytes;
    refillNanos = nowNanos;
    countedBytes = writtenBytes;
  }

  boolean tryConsume(long byteCount) {
    boolean isAvailable = Math.min(byteCount, maxBytes) <= availableBytes;
    availableBytes -= isAvailable ? byteCount : 0;
    return isAvailable;
  }
}
