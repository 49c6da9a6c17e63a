package dev.ebb.state.cache;

import dev.ebb.api.codec.Encoder;
import java.util.Arrays;
import java.util.Objects;

/**
 * Keys, and the addresses at which their entries were found. An address is used only while the task
 * has freed no page since, and while its entry has not been replaced.
 */
public final class EntryHandles {
  private static final int INITIAL_CAPACITY = 16;
  private static final int MAX_RETAINED_KEY_BYTES = 64 << 10;

  private final TaskCache cache;
  private final HashIndex index;
  private final Prefetcher prefetcher;
  private final Encoder key = new Encoder();
  private Encoder keys = new Encoder();
  private int[] keyOffsets = new int[INITIAL_CAPACITY + 1];
  private long[] hashes = new long[INITIAL_CAPACITY];
  private long[] entries = new long[INITIAL_CAPACITY];
  private int size;
  private int searchedCount;
  private long freedPageCount;

  EntryHandles(TaskCache cache, HashIndex index, Prefetcher prefetcher) {
    this.cache = cache;
    this.index = index;
    this.prefetcher = prefetcher;
  }

  public void addKey(Encoder added) {
    if (size == entries.length) {
      keyOffsets = Arrays.copyOf(keyOffsets, 2 * size + 1);
      hashes = Arrays.copyOf(hashes, 2 * size);
      entries = Arrays.copyOf(entries, 2 * size);
    }
    keys.writeRaw(added.getArray(), 0, added.getSize());
    hashes[size] = index.computeHash(added);
    entries[size] = CacheEntry.NONE;
    keyOffsets[++size] = keys.getSize();
  }

  public int size() {
    return size;
  }

  /**
   * Finds the cached entries of the keys added since the last call, and counts an access to each.
   */
  public void findAddedEntries() {
    forgetEntriesIfMoved();
    prefetcher.loadCandidates(index, hashes, entries, searchedCount, size);
    for (; searchedCount < size; searchedCount++) {
      long candidate = entries[searchedCount];
      int offset = keyOffsets[searchedCount];
      int length = keyOffsets[searchedCount + 1] - offset;
      if (candidate != CacheEntry.NONE
          && CacheEntry.hasKey(candidate, keys.getArray(), offset, length)) {
        cache.recordAccess(candidate);
      } else {
        entries[searchedCount] = CacheEntry.NONE;
      }
    }
  }

  /** Returns the entry of the key at {@code position}, or {@link CacheEntry#NONE} if not cached. */
  public long getEntry(int position) {
    forgetEntriesIfMoved();
    long entry = entries[Objects.checkIndex(position, size)];
    if (entry == CacheEntry.NONE || CacheEntry.isDead(entry)) {
      entry = cache.find(getKey(position));
      entries[position] = entry;
    }
    return entry;
  }

  /**
   * Writes {@code value} within the transaction, if the key has a cached entry that can hold it.
   */
  public boolean tryOverwrite(int position, Encoder value) {
    long entry = getEntry(position);
    return entry != CacheEntry.NONE
        && cache.tryOverwrite(entry, value.getArray(), 0, value.getSize());
  }

  /** Returns the key at {@code position}, in an encoder that the next call reuses. */
  public Encoder getKey(int position) {
    key.clear();
    key.writeRaw(
        keys.getArray(), keyOffsets[position], keyOffsets[position + 1] - keyOffsets[position]);
    return key;
  }

  public void clear() {
    if (keys.getSize() > MAX_RETAINED_KEY_BYTES) {
      keys = new Encoder();
    }
    keys.clear();
    size = 0;
    searchedCount = 0;
  }

  private void forgetEntriesIfMoved() {
    if (freedPageCount != cache.getFreedPageCount()) {
      freedPageCount = cache.getFreedPageCount();
      Arrays.fill(entries, 0, size, CacheEntry.NONE);
    }
  }
}
