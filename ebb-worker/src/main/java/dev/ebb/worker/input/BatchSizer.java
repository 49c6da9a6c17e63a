package dev.ebb.worker.input;

import java.time.Duration;

/**
 * Chooses the size of a task's batches. Small ones start early and stay in the CPU's cache. But a
 * stage overlaps only the state reads of one batch, so a task that keeps waiting for reads gets
 * large ones, and then waits about once per block. The log records each choice.
 */
public final class BatchSizer {
  /** A batch's fixed cost is negligible from either of these on. */
  private static final int SMALL_BATCH_RECORDS = 160;

  private static final long SMALL_BATCH_NANOS = Duration.ofMillis(1).toNanos();

  /** These bound the memory that a batch's intermediate records take. */
  private static final int LARGE_BATCH_RECORDS = 8192;

  private static final long LARGE_BATCH_NANOS = Duration.ofMillis(20).toNanos();

  private static final int SMOOTHING_BLOCK_COUNT = 8;

  /** Below 1, so that the large batches' own effect does not end them. */
  private static final double MAX_WAITS_PER_BLOCK = 0.5;

  private long nanosPerRecord = 1;
  private double waitsPerBlock;

  /** Sets the recent execution time per record, or 0 if it is unknown. */
  public void setNanosPerRecord(long nanos) {
    nanosPerRecord = Math.max(nanos, 1);
  }

  public void recordWaitForReads() {
    waitsPerBlock = Math.min(waitsPerBlock + 1.0 / SMOOTHING_BLOCK_COUNT, SMOOTHING_BLOCK_COUNT);
  }

  /** Returns the number of records after which each batch of the next block should end. */
  int chooseBatchSize() {
    waitsPerBlock -= waitsPerBlock / SMOOTHING_BLOCK_COUNT;
    return waitsPerBlock > MAX_WAITS_PER_BLOCK
        ? Math.clamp(LARGE_BATCH_NANOS / nanosPerRecord, 1, LARGE_BATCH_RECORDS)
        : Math.clamp(SMALL_BATCH_NANOS / nanosPerRecord, 1, SMALL_BATCH_RECORDS);
  }
}
