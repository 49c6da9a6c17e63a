package dev.ebb.cluster.system;

import java.util.concurrent.atomic.AtomicLong;

/** Bounds the memory of a node's incomplete frames. Any thread may call it. */
final class FrameBudget {
  /** Up to this total, a frame gets its declared size at once, so that it is never copied. */
  static final int MAX_PREALLOCATED_BYTES = 64 << 20;

  static final int MAX_BYTES = 256 << 20;

  private final AtomicLong usedBytes = new AtomicLong();

  /** Reserves memory for bytes that have not arrived yet, or returns false. */
  boolean tryPreallocate(int byteCount) {
    return tryReserve(byteCount, MAX_PREALLOCATED_BYTES);
  }

  boolean tryReserve(int byteCount) {
    return tryReserve(byteCount, MAX_BYTES);
  }

  void release(int byteCount) {
    usedBytes.addAndGet(-byteCount);
  }

  private boolean tryReserve(int byteCount, int limitBytes) {
    if (usedBytes.addAndGet(byteCount) > limitBytes) {
      release(byteCount);
      return false;
    }
    return true;
  }
}
