package dev.ebb.state.cache;

import dev.ebb.api.codec.Encoder;
import dev.ebb.state.TaskStore;
import java.util.Arrays;

/**
 * Loads a batch of entries into the CPU's cache. A lookup is a chain of dependent loads, each of
 * which may wait hundreds of nanoseconds for memory. Here each link is loaded for all keys in one
 * tight loop, so the waits overlap. Java has no prefetch instruction, so these are ordinary loads.
 */
final class Prefetcher {
  /** How far past the end of a page a load may reach. Checking an entry's size would delay it. */
  static final int OVERREAD_BYTES = 128;

  private static final int CAPACITY = 256;
  private static final int MIN_CAPACITY = 8;
  private static final int CACHE_LINE_BYTES = 64;
  private static final int MAX_WHOLE_BYTES = 1024;

  /** The hashes of the hinted keys, and then their entries. */
  private long[] hints = {};

  private int[] hintedOffsets = {};
  private int hintCount;

  /** Pairs of an entry and an address within it. */
  private long[] ranges = {};

  private int rangeEnd;

  /** Keeps the compiler from removing the loads. */
  @SuppressWarnings("UnusedVariable")
  private long checksum;

  /** Adds the entry of {@code key}, and the line of it that holds {@code valueOffset}. */
  void addHint(HashIndex index, Encoder key, int valueOffset) {
    if (hintCount == CAPACITY) {
      loadHints(index);
    } else if (hintCount == hints.length) {
      hints = Arrays.copyOf(hints, Math.max(MIN_CAPACITY, 2 * hintCount));
      hintedOffsets = Arrays.copyOf(hintedOffsets, hints.length);
    }
    hints[hintCount] = index.computeHash(key);
    hintedOffsets[hintCount++] = valueOffset;
  }

  void loadHints(HashIndex index) {
    loadCandidates(index, hints, 0, hintCount, CACHE_LINE_BYTES);
    for (int position = 0; position < hintCount; position++) {
      long entry = hints[position];
      if (entry != CacheEntry.NONE && hintedOffsets[position] > 0) {
        addRange(entry, entry + CacheEntry.locateValue(entry, hintedOffsets[position]));
      } else if (entry != CacheEntry.NONE && hintedOffsets[position] == TaskStore.WHOLE_VALUE) {
        addValue(entry);
      }
    }
    hintCount = 0;
    loadRanges();
  }

  private void addValue(long entry) {
    long end = entry + CacheEntry.locateValue(entry, MAX_WHOLE_BYTES);
    long secondLine = (entry & -CACHE_LINE_BYTES) + CACHE_LINE_BYTES;
    for (long line = secondLine; line < end; line += 2 * CACHE_LINE_BYTES) {
      addRange(entry, line);
    }
  }

  /** Adds the start of {@code entry}, and two lines from {@code address} on, which is within it. */
  void addRange(long entry, long address) {
    if (rangeEnd == 2 * CAPACITY) {
      loadRanges();
    } else if (rangeEnd == ranges.length) {
      ranges = Arrays.copyOf(ranges, Math.max(MIN_CAPACITY, 2 * rangeEnd));
    }
    ranges[rangeEnd++] = entry;
    ranges[rangeEnd++] = address;
  }

  void loadRanges() {
    long sum = 0;
    for (int position = 0; position < rangeEnd; position += 2) {
      long entry = ranges[position];
      long address = ranges[position + 1];
      sum +=
          NativeMemory.getInt(entry)
              + NativeMemory.getInt(entry + CacheEntry.KEY_OFFSET + Integer.BYTES)
              + NativeMemory.getInt(address)
              + NativeMemory.getInt(address + CACHE_LINE_BYTES);
    }
    rangeEnd = 0;
    checksum += sum;
  }

  /**
   * Replaces a range of hashes in {@code items} with their {@link HashIndex#findCandidate
   * candidates}, and loads about {@code entryBytes} of each.
   */
  void loadCandidates(HashIndex index, long[] items, int start, int end, int entryBytes) {
    int lastOffset = Math.min(entryBytes, OVERREAD_BYTES) - Integer.BYTES;
    long sum = 0;
    for (int position = start; position < end; position++) {
      sum += NativeMemory.getInt(index.getFirstSlotAddress(items[position]));
    }
    for (int position = start; position < end; position++) {
      items[position] = index.findCandidate(items[position]);
    }
    for (int position = start; position < end; position++) {
      long entry = items[position];
      if (entry != CacheEntry.NONE) {
        sum +=
            NativeMemory.getInt(entry)
                + NativeMemory.getInt(entry + lastOffset / 2)
                + NativeMemory.getInt(entry + lastOffset);
      }
    }
    checksum += sum;
  }
}
