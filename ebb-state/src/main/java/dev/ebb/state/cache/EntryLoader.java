package dev.ebb.state.cache;

import it.unimi.dsi.fastutil.longs.LongArrayList;

/** Loads the entries that a scan will reach next into the CPU's cache, so their misses overlap. */
final class EntryLoader {
  static final int BATCH_SIZE = 64;

  /** Keeps the compiler from removing the loads. */
  @SuppressWarnings("UnusedVariable")
  private long checksum;

  /** Returns an entry to a caller that goes through {@code entries} in order. */
  long getEntry(LongArrayList entries, int index) {
    if (index % BATCH_SIZE == 0) {
      loadBatch(entries.elements(), index, entries.size());
    }
    return entries.getLong(index);
  }

  /**
   * Loads the first two lines of a batch of {@code entries}, which ends at or before {@code end}.
   */
  void loadBatch(long[] entries, int start, int end) {
    long sum = 0;
    for (int index = start; index < Math.min(start + BATCH_SIZE, end); index++) {
      long entry = entries[index];
      sum += NativeMemory.getInt(entry) + NativeMemory.getInt(entry + NativeMemory.LINE_BYTES);
    }
    checksum += sum;
  }
}
