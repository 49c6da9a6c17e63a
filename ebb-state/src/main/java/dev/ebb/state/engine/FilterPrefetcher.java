package dev.ebb.state.engine;

import dev.ebb.state.cache.MissListener;
import dev.ebb.state.format.KeyOrder;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/**
 * Loads the filter words that a batch's lookups will probe into the CPU's cache. It takes one run
 * at a time, so that the waits for memory overlap.
 */
final class FilterPrefetcher implements MissListener {
  /** Fewer probes overlap too little, and more evict each other's words before their use. */
  private static final int MIN_MISS_COUNT = 8;

  private static final int MAX_MISS_COUNT = 512;

  private final RunSet runSet;
  private final LongArrayList hashes = new LongArrayList();

  /** Keeps the compiler from removing the loads. */
  @SuppressWarnings("UnusedVariable")
  private long checksum;

  FilterPrefetcher(RunSet runSet) {
    this.runSet = runSet;
  }

  @Override
  public void addMiss(byte[] key, int offset, int length) {
    if (hashes.size() < MAX_MISS_COUNT) {
      hashes.add(KeyOrder.computeHash(key, offset, length));
    }
  }

  @Override
  public void finishMisses() {
    if (hashes.size() >= MIN_MISS_COUNT) {
      for (Run run : runSet.getRuns()) {
        checksum += run.resident.sumFilterWords(hashes.elements(), hashes.size());
      }
    }
    hashes.clear();
  }
}
