package dev.ebb.state.cache;

import dev.ebb.api.codec.Encoder;
import dev.ebb.state.format.DistinctKeys;
import java.util.Arrays;
import java.util.Objects;

/**
 * Keys, and the addresses at which their entries were found. An address is used only while the task
 * has freed no page since, and while its entry has not been replaced.
 */
public final class EntryHandles {
  private final TaskCache cache;
  private final HashIndex index;
  private final Prefetcher prefetcher;
  private final DistinctKeys keys;
  private long[] entries = {};
  private int searchedCount;
  private long freedPageCount;

  EntryHandles(TaskCache cache, HashIndex index, Prefetcher prefetcher) {
    this.cache = cache;
    this.index = index;
    this.prefetcher = prefetcher;
    keys = new DistinctKeys(index.getSeed());
  }

  /** Returns the position of the key, which is valid after {@link #findAddedEntries}. */
  public int addKey(byte[] key, int offset, int length) {
    return keys.addKey(key, offset, length);
  }

  public int size() {
    return keys.size();
  }

  /**
   * Finds the cached entries of the keys added since the last call, and counts an access to each.
   */
  public void findAddedEntries() {
    forgetEntriesIfMoved();
    int size = keys.size();
    if (size > entries.length) {
      entries = Arrays.copyOf(entries, 2 * size);
    }
    prefetcher.loadCandidates(index, keys.getHashes(), entries, searchedCount, size);
    for (int position = searchedCount; position < size; position++) {
      long candidate = entries[position];
      if (candidate != CacheEntry.NONE
          && CacheEntry.hasKey(
              candidate, keys.getArray(), keys.getOffset(position), keys.getLength(position))) {
        cache.recordAccess(candidate);
      } else {
        entries[position] = CacheEntry.NONE;
      }
    }
    searchedCount = size;
  }

  /** Loads the entries again, since a batch's calls evict many of them from the CPU's cache. */
  public void reloadEntries() {
    forgetEntriesIfMoved();
    prefetcher.loadStarts(entries, 0, searchedCount);
  }

  /** Returns the entry of the key at {@code position}, or {@link CacheEntry#NONE} if not cached. */
  public long getEntry(int position) {
    forgetEntriesIfMoved();
    long entry = entries[Objects.checkIndex(position, searchedCount)];
    if (entry == CacheEntry.NONE || CacheEntry.isDead(entry)) {
      entry = cache.find(getKey(position));
      entries[position] = entry;
    }
    return entry;
  }

  /** Writes the value within the transaction, if the key has a cached entry that can hold it. */
  public boolean tryOverwrite(int position, byte[] value, int offset, int length) {
    long entry = getEntry(position);
    return entry != CacheEntry.NONE && cache.tryOverwrite(entry, value, offset, length);
  }

  /** Returns the key at {@code position}, in an encoder that the next call reuses. */
  public Encoder getKey(int position) {
    return keys.getKey(position);
  }

  public void clear() {
    keys.clear();
    searchedCount = 0;
  }

  private void forgetEntriesIfMoved() {
    if (freedPageCount != cache.getFreedPageCount()) {
      freedPageCount = cache.getFreedPageCount();
      Arrays.fill(entries, 0, searchedCount, CacheEntry.NONE);
    }
  }
}
