package dev.ebb.worker.format;

/**
 * The jump in a task's sequence numbers and offsets after an accepted divergence or loss. The
 * abandoned history may have used any of the next numbers, and a receiver that has seen them would
 * take new records for duplicates.
 */
public final class Discontinuity {
  /** Far more than a task can use between two checkpoints. */
  private static final long STRIDE = 1L << 44;

  private static final long MIN_TIME_JUMP = 1_000_000;

  private Discontinuity() {}

  /** Returns the number that replaces {@code nextNumber}. */
  public static long skipAhead(long nextNumber) {
    return (nextNumber / STRIDE + 1) * STRIDE;
  }

  /**
   * Returns the offset that replaces {@code nextOffset} of an output. After a restore, offsets are
   * behind the time in microseconds, and must stay so for the next restore to exceed them.
   */
  public static long skipOffset(long nextOffset, long nowMs) {
    long nowMicros = 1000 * nowMs;
    return hasSkipped(nextOffset) && nowMicros > nextOffset + MIN_TIME_JUMP
        ? Math.min(nowMicros, skipAhead(nextOffset))
        : skipAhead(nextOffset);
  }

  /**
   * Returns the offset that replaces {@code nextOffset} in a restore. It is the time in
   * microseconds, so that it also exceeds the offsets of earlier restores of the same backup.
   */
  public static long skipToTime(long nextOffset, long nowMs) {
    long nowMicros = 1000 * nowMs;
    return nowMicros > Math.max(nextOffset, STRIDE)
        ? nowMicros
        : skipAhead(nextOffset) + nowMicros % STRIDE;
  }

  /** Returns whether a jump at either end of a channel explains a gap before {@code sequence}. */
  public static boolean excusesGap(long targetIngressOffset, long sequence) {
    return hasSkipped(targetIngressOffset) || sequence % STRIDE == 0;
  }

  public static long countSkips(long nextNumber) {
    return nextNumber / STRIDE;
  }

  public static long countSinceSkip(long nextNumber) {
    return nextNumber % STRIDE;
  }

  public static boolean hasSkipped(long number) {
    return number >= STRIDE;
  }
}
