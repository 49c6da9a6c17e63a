package dev.ebb.worker.input;

import java.time.Duration;

/**
 * Chooses the size of a task's batches. Small ones start early and stay in the CPU's cache. But a
 * stage overlaps only the state reads of one batch, so a task that would wait too long with small
 * ones gets large ones, and then waits about once per block. The log records each choice. See
 * {@code journal/decisions/cold-reads.md}.
 */
public final class BatchSizer {
  /** A batch's fixed cost is negligible from either of these on. */
  private static final int SMALL_BATCH_RECORDS = 160;

  private static final long SMALL_BATCH_NANOS = Duration.ofMillis(1).toNanos();

  /** These bound the memory that a batch's intermediate records take. */
  private static final int LARGE_BATCH_RECORDS = 8192;

  private static final long LARGE_BATCH_NANOS = Duration.ofMillis(20).toNanos();

  private static final double SMOOTHING_MS = 400;

  /**
   * Small batches suffice while their waits for reads would take at most this share of the time.
   */
  private static final double MAX_SERIAL_WAIT_SHARE = 0.25;

  /** Bounds how long large batches outlast a long wait. */
  private static final double MAX_RECORDED_SHARE = 4;

  private long nanosPerRecord = 1;
  private double serialWaitShare;
  private long lastChoiceTimeMs;

  /** Sets the recent execution time per record, or 0 if it is unknown. */
  public void setNanosPerRecord(long nanos) {
    nanosPerRecord = Math.max(nanos, 1);
  }

  /**
   * Counts a wait for {@code readCount} overlapping reads, as if each had had a wait of its own.
   */
  public void recordWaitForReads(int readCount, long waitNanos) {
    double serialWaitMs = Math.max(readCount, 1) * (waitNanos / 1e6);
    serialWaitShare = Math.min(serialWaitShare + serialWaitMs / SMOOTHING_MS, MAX_RECORDED_SHARE);
  }

  /** Returns the number of records after which each batch of the next block should end. */
  int chooseBatchSize(long nowMs) {
    serialWaitShare *= StrictMath.exp(-Math.max(nowMs - lastChoiceTimeMs, 0) / SMOOTHING_MS);
    lastChoiceTimeMs = nowMs;
    return serialWaitShare > MAX_SERIAL_WAIT_SHARE
        ? Math.clamp(LARGE_BATCH_NANOS / nanosPerRecord, 1, LARGE_BATCH_RECORDS)
        : Math.clamp(SMALL_BATCH_NANOS / nanosPerRecord, 1, SMALL_BATCH_RECORDS);
  }
}
