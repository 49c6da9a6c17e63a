package dev.ebb.state.cache;

import dev.ebb.api.codec.Encoder;
import java.util.function.IntUnaryOperator;

/**
 * Loads a batch of entries into the CPU's cache. A lookup is a chain of dependent loads, each of
 * which may wait hundreds of nanoseconds for memory. Here each link is loaded for all keys in one
 * tight loop, so the waits overlap. Java has no prefetch instruction, so these are ordinary loads.
 */
final class Prefetcher {
  /** How far past the end of a page a load may reach. Checking an entry's size would delay it. */
  static final int OVERREAD_BYTES = 64;

  private static final int CAPACITY = 512;
  private static final int CACHE_LINE_BYTES = 64;

  private final long[] hintedHashes = new long[CAPACITY];
  private final int[] hintedOffsets = new int[CAPACITY];
  private final long[] hintedEntries = new long[CAPACITY];
  private int hintCount;

  /** Keeps the compiler from removing the loads. */
  @SuppressWarnings("UnusedVariable")
  private long checksum;

  /** Adds the entry of {@code key}, and the line of it that holds {@code valueOffset}. */
  void addHint(HashIndex index, Encoder key, int valueOffset) {
    addHint(
        index,
        index.computeHash(key),
        Math.clamp(valueOffset, 0, Integer.MAX_VALUE / 2) + key.getSize());
  }

  void addHint(HashIndex index, long hash, int offsetFromKey) {
    if (hintCount == CAPACITY) {
      loadHints(index);
    }
    hintedHashes[hintCount] = hash;
    hintedOffsets[hintCount++] = offsetFromKey;
  }

  void loadHints(HashIndex index) {
    loadValues(index, hintedHashes, hintedEntries, hintCount, position -> hintedOffsets[position]);
    hintCount = 0;
  }

  /** Like {@link #loadCandidates}, but loads two lines from each offset on, within the entry. */
  void loadValues(
      HashIndex index, long[] hashes, long[] entries, int count, IntUnaryOperator offsetsFromKey) {
    findCandidates(index, hashes, entries, 0, count);
    loadEntries(entries, 0, count, CacheEntry.KEY_OFFSET);
    long sum = 0;
    for (int position = 0; position < count; position++) {
      long entry = entries[position];
      if (entry != CacheEntry.NONE) {
        int lastOffset = CacheEntry.getSize(entry) - Integer.BYTES;
        int offset = CacheEntry.KEY_OFFSET + offsetsFromKey.applyAsInt(position);
        sum += NativeMemory.getInt(entry + Math.min(offset, lastOffset));
        sum += NativeMemory.getInt(entry + Math.min(offset + CACHE_LINE_BYTES, lastOffset));
      }
    }
    checksum += sum;
  }

  /**
   * Sets a range of {@code entries} to the {@link HashIndex#findCandidate candidates} for the same
   * range of {@code hashes}, and loads the start of each.
   */
  void loadCandidates(HashIndex index, long[] hashes, long[] entries, int start, int end) {
    findCandidates(index, hashes, entries, start, end);
    loadStarts(entries, start, end);
  }

  void loadStarts(long[] entries, int start, int end) {
    loadEntries(entries, start, end, CACHE_LINE_BYTES);
  }

  private void findCandidates(HashIndex index, long[] hashes, long[] entries, int start, int end) {
    for (int position = start; position < end; position++) {
      entries[position] = index.getFirstSlotAddress(hashes[position]);
    }
    long sum = 0;
    for (int position = start; position < end; position++) {
      sum += NativeMemory.getInt(entries[position]);
    }
    for (int position = start; position < end; position++) {
      entries[position] = index.findCandidate(hashes[position]);
    }
    checksum += sum;
  }

  /** Loads each entry from its start to {@code lastOffset}, which is at most one line further. */
  private void loadEntries(long[] entries, int start, int end, int lastOffset) {
    long sum = 0;
    for (int position = start; position < end; position++) {
      long entry = entries[position];
      if (entry != CacheEntry.NONE) {
        sum += NativeMemory.getInt(entry) + NativeMemory.getInt(entry + lastOffset);
      }
    }
    checksum += sum;
  }
}
