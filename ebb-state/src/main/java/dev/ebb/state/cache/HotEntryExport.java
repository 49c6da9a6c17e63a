package dev.ebb.state.cache;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Encoder;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Predicate;

/**
 * Encodes a running task's hot clean entries: one scan of its cache, then the entries that it has
 * loaded since.
 */
public final class HotEntryExport {
  /** An entry is hot if it was used within this many {@link SharedCache#TIME_UNIT}s. */
  static final int HOT_TIME_UNITS = 8;

  /** Copying a small entry costs a hundredth of fetching its block, so it stays hot for longer. */
  private static final int SMALL_ENTRY_HOT_TIME_UNITS = 150;

  private static final int MAX_SMALL_ENTRY_BYTES = 256;
  private static final long MAX_CLEAN_BYTES = 64 << 20;
  private static final int MAX_LOADED_ENTRY_COUNT = 16_384;
  private static final int MAX_SCANNED_BYTES_PER_CHUNK = 8 << 20;

  private record LoadedEntry(Encoder key, int sizeBytes) {}

  private final SharedCache shared;
  private final List<Page> unscannedPages;
  private final HashIndex index;
  private final ArrayDeque<LoadedEntry> loadedEntries = new ArrayDeque<>();
  private Predicate<Bytes> isOmitted = _ -> false;
  private long loadedBytes;
  private long unscannedBytes;
  private int scanOffset;
  private long cleanBytes;

  HotEntryExport(SharedCache shared, List<Page> pages, HashIndex index) {
    this.index = index;
    this.shared = shared;
    unscannedPages = pages;
    unscannedBytes = pages.stream().mapToLong(page -> page.capacity).sum();
  }

  /** Has the scan for hot entries skip the keys that the target gets elsewhere. */
  public void omitCleanEntries(Predicate<Bytes> isOmitted) {
    this.isOmitted = isOmitted;
  }

  /** Appends the next hot or newly loaded entries, until {@code chunk} has {@code maxBytes}. */
  public void appendCleanEntries(Encoder chunk, int maxBytes) {
    if (unscannedPages.isEmpty()) {
      appendLoadedEntries(chunk, maxBytes);
    } else {
      appendHotEntries(chunk, maxBytes);
    }
  }

  /** Returns an upper bound, which takes the pages that have not been scanned to be hot. */
  public long getRemainingCleanBytes() {
    return Math.clamp(MAX_CLEAN_BYTES - cleanBytes, 0, unscannedBytes) + loadedBytes;
  }

  /** Includes an entry that the task has just read from a run, and so is about to use. */
  void addLoadedEntry(Encoder key, int sizeBytes) {
    if (loadedEntries.size() < MAX_LOADED_ENTRY_COUNT
        && cleanBytes + loadedBytes < MAX_CLEAN_BYTES) {
      var copy = new Encoder(key.getSize());
      copy.writeRaw(key.getArray(), 0, key.getSize());
      loadedEntries.add(new LoadedEntry(copy, sizeBytes));
      loadedBytes += sizeBytes;
    }
  }

  /** Scans the newest pages first. An entry that a sweep moves meanwhile is merely not exported. */
  private void appendHotEntries(Encoder chunk, int limit) {
    var key = new Encoder();
    long scanEnd = Math.max(unscannedBytes - MAX_SCANNED_BYTES_PER_CHUNK, 0);
    while (chunk.getSize() < limit && unscannedBytes > scanEnd) {
      Page page = unscannedPages.getLast();
      long entry = page.address + scanOffset;
      if (entry < page.end) {
        scanOffset += CacheEntry.getSize(entry);
        if (isHotAndClean(entry)) {
          CacheEntry.copyKey(entry, key);
          if (!isOmitted.test(key.asBytes())) {
            CacheEntry.encode(entry, chunk);
          }
        }
      } else {
        unscannedBytes -= unscannedPages.removeLast().capacity;
        scanOffset = 0;
      }
    }
    cleanBytes += chunk.getSize();
    if (cleanBytes >= MAX_CLEAN_BYTES) {
      unscannedPages.clear();
      unscannedBytes = 0;
    }
  }

  /** Looks each key up again, since its entry may have been modified, moved or evicted. */
  private void appendLoadedEntries(Encoder chunk, int limit) {
    while (chunk.getSize() < limit && !loadedEntries.isEmpty()) {
      LoadedEntry loaded = loadedEntries.removeFirst();
      loadedBytes -= loaded.sizeBytes;
      long entry = index.find(loaded.key);
      if (entry != CacheEntry.NONE && !CacheEntry.isDirty(entry)) {
        CacheEntry.encode(entry, chunk);
      }
    }
    cleanBytes += chunk.getSize();
  }

  private boolean isHotAndClean(long entry) {
    return !CacheEntry.isDead(entry)
        && !CacheEntry.isDirty(entry)
        && CacheEntry.getIdleTime(entry, shared.getTime())
            < (CacheEntry.getSize(entry) <= MAX_SMALL_ENTRY_BYTES
                ? SMALL_ENTRY_HOT_TIME_UNITS
                : HOT_TIME_UNITS);
  }
}
