package dev.ebb.state.cache;

import dev.ebb.api.codec.Encoder;

/**
 * Loads a batch of entries into the CPU's cache. A lookup is a chain of dependent loads, each of
 * which may wait hundreds of nanoseconds for memory. Here each link is loaded for all keys in one
 * tight loop, so the waits overlap. Java has no prefetch instruction, so these are ordinary loads.
 */
final class Prefetcher {
  private static final int CAPACITY = 512;
  private static final int CACHE_LINE_BYTES = 64;

  private final long[] hashes = new long[CAPACITY];
  private final int[] offsets = new int[CAPACITY];
  private final long[] addresses = new long[CAPACITY];
  private int count;

  /** Keeps the compiler from removing the loads. */
  @SuppressWarnings("UnusedVariable")
  private long checksum;

  /** Adds the entry of {@code key}, and the line of it that holds {@code valueOffset}. */
  void add(HashIndex index, Encoder key, int valueOffset) {
    if (count == CAPACITY) {
      loadEntries(index);
    }
    hashes[count] = index.computeHash(key);
    offsets[count++] = Math.clamp(valueOffset, 0, Integer.MAX_VALUE / 2) + key.getSize();
  }

  void loadEntries(HashIndex index) {
    for (int position = 0; position < count; position++) {
      addresses[position] = index.getFirstSlotAddress(hashes[position]);
    }
    loadAddresses(count);
    int foundCount = 0;
    for (int position = 0; position < count; position++) {
      addresses[foundCount] = index.findCandidate(hashes[position]);
      offsets[foundCount] = offsets[position];
      foundCount += addresses[foundCount] == CacheEntry.NONE ? 0 : 1;
    }
    loadAddresses(foundCount);
    loadValues(foundCount);
    count = 0;
  }

  private void loadAddresses(int addressCount) {
    long sum = 0;
    for (int position = 0; position < addressCount; position++) {
      sum += NativeMemory.getInt(addresses[position]);
    }
    checksum += sum;
  }

  /** Loads two lines from each value's offset on, without leaving the entry. */
  private void loadValues(int entryCount) {
    long sum = 0;
    for (int position = 0; position < entryCount; position++) {
      long entry = addresses[position];
      int lastOffset = CacheEntry.getSize(entry) - Integer.BYTES;
      int offset = CacheEntry.KEY_OFFSET + offsets[position];
      sum += NativeMemory.getInt(entry + Math.min(offset, lastOffset));
      sum += NativeMemory.getInt(entry + Math.min(offset + CACHE_LINE_BYTES, lastOffset));
    }
    checksum += sum;
  }
}
