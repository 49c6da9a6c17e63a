package dev.ebb.state.engine;

/**
 * Counts the reads that the misses of one transaction have undone. Each miss restarts the call, so
 * a loop over many cold entries takes quadratic time unless its fetches grow with that count.
 */
final class RepeatedReads {
  /** A shorter transaction is cheap to repeat. */
  private static final int MIN_READ_COUNT = 64;

  /** A transfer of this size costs about as much CPU time as a repeated read. */
  private static final int BYTES_PER_READ = 64;

  private long attemptReadCount;
  private long repeatedReadCount;

  void countRead() {
    attemptReadCount++;
  }

  void onRollback() {
    if (attemptReadCount >= MIN_READ_COUNT) {
      repeatedReadCount += attemptReadCount;
    }
    attemptReadCount = 0;
  }

  void clear() {
    attemptReadCount = 0;
    repeatedReadCount = 0;
  }

  /** Returns how many bytes are worth fetching to avoid further misses of the current attempt. */
  long getFetchBudgetBytes() {
    return attemptReadCount < MIN_READ_COUNT ? 0 : repeatedReadCount * BYTES_PER_READ;
  }
}
