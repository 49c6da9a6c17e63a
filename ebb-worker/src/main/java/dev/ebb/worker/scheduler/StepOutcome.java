package dev.ebb.worker.scheduler;

/** How a step of a block has ended. */
public enum StepOutcome {
  IN_PROGRESS,
  BLOCK_PROCESSED,
  /** A call was undone, and can be repeated once the store's reads are complete. */
  READS_PENDING,
  /** A call off the loop was undone, and must be repeated on the loop, which can evict. */
  CACHE_FULL
}
