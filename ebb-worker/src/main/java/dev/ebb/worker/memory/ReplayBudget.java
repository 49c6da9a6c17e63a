package dev.ebb.worker.memory;

import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds the decoded producer batches that a worker's replaying tasks hold together. The gateway
 * has a budget for new batches, but a replay's come from the log. Any core may use it.
 */
public final class ReplayBudget {
  private static final long MAX_BYTES = 32 << 20;

  /** A task's inbox may hold as much, so a smaller batch keeps no other task waiting. */
  private static final long MIN_RESERVED_BYTES = 1 << 20;

  private final AtomicLong totalBytes = new AtomicLong();

  /** One task's part of the budget. */
  public final class Reservation {
    private long reservedBytes;

    /** A batch's size is known only once it is decoded. A task that holds one never waits. */
    public boolean allowsDecoding() {
      return reservedBytes > 0 || totalBytes.get() < MAX_BYTES;
    }

    public void setDecodedBytes(long byteCount) {
      long newBytes = byteCount < MIN_RESERVED_BYTES ? 0 : byteCount;
      totalBytes.addAndGet(newBytes - reservedBytes);
      reservedBytes = newBytes;
    }
  }

  public Reservation createReservation() {
    return new Reservation();
  }
}
