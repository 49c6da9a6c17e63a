package dev.ebb.state.cache;

import it.unimi.dsi.fastutil.longs.LongArrayList;

/** Loads the index slots of a page's entries into the CPU's cache, so that their misses overlap. */
final class SlotPrefetcher {
  private final LongArrayList hashes = new LongArrayList();

  /** Keeps the compiler from removing the loads. */
  @SuppressWarnings("UnusedVariable")
  private long checksum;

  void loadSlots(HashIndex index, Page page) {
    hashes.clear();
    for (long entry = page.address; entry < page.end; entry += CacheEntry.getSize(entry)) {
      if (!CacheEntry.isDead(entry)) {
        hashes.add(index.computeHash(entry));
      }
    }
    long sum = 0;
    for (int position = 0; position < hashes.size(); position++) {
      sum += NativeMemory.getInt(index.getFirstSlotAddress(hashes.getLong(position)));
    }
    checksum += sum;
  }
}
