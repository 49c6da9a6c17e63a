package dev.ebb.state.cache;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Encoder;
import dev.ebb.state.format.EntryCursor;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds the entries that a task reads and that are <i>unchanged</i>: not written since the latest
 * scan started, so that the task's runs hold the same values. It counts no access.
 */
public final class HotEntries {
  private final SharedCache shared;
  private final PageAllocator pages;
  private final HashIndex index;
  private final IntSupplier finishedFlushCount;
  private final Encoder keyBuffer = new Encoder();
  private List<Page> unscannedPages = List.of();
  private int flushCountAtScan;
  private int flushCountAtPreviousScan;

  HotEntries(
      SharedCache shared, PageAllocator pages, HashIndex index, IntSupplier finishedFlushCount) {
    this.shared = shared;
    this.pages = pages;
    this.index = index;
    this.finishedFlushCount = finishedFlushCount;
  }

  /** Returns the number of pages to scan. An entry that a sweep moves meanwhile may be missed. */
  public int startScan() {
    flushCountAtPreviousScan = flushCountAtScan;
    flushCountAtScan = finishedFlushCount.getAsInt();
    unscannedPages = pages.listPages();
    return unscannedPages.size();
  }

  /**
   * Passes on the keys in {@code pageCount} pages that were read lately, and not written since the
   * previous scan. Returns whether pages are left.
   */
  public boolean scanKeys(int pageCount, Consumer<Bytes> consumer) {
    var key = new Encoder();
    for (int count = 0; count < pageCount && !unscannedPages.isEmpty(); count++) {
      Page page = unscannedPages.removeLast();
      for (long entry = page.address; entry < page.end; entry += CacheEntry.getSize(entry)) {
        if (CacheEntry.getAccessCount(entry) > 0
            && CacheEntry.getIdleTime(entry, shared.getTime()) < HotEntryExport.HOT_TIME_UNITS
            && isFlushedBy(entry, flushCountAtPreviousScan)) {
          CacheEntry.copyKey(entry, key);
          consumer.accept(key.asBytes());
        }
      }
    }
    return !unscannedPages.isEmpty();
  }

  public boolean isReadRepeatedly(Bytes key) {
    long entry = findEntry(key);
    return entry != CacheEntry.NONE && CacheEntry.getAccessCount(entry) > 1;
  }

  /** Returns a copy of the entry of {@code key}, or null unless it is cached and unchanged. */
  public @Nullable EntryCursor findUnchangedEntry(Bytes key) {
    return copyEntry(key, flushCountAtScan);
  }

  /** Returns a copy of the entry of {@code key}, or null unless it is cached and not dirty. */
  public @Nullable EntryCursor findCleanEntry(Bytes key) {
    return copyEntry(key, Integer.MAX_VALUE);
  }

  private @Nullable EntryCursor copyEntry(Bytes key, int maxFlushNumber) {
    long entry = findEntry(key);
    if (entry == CacheEntry.NONE || !isFlushedBy(entry, maxFlushNumber)) {
      return null;
    }
    var encoded = new Encoder(CacheEntry.getSize(entry));
    CacheEntry.encode(entry, encoded);
    var cursor = new EntryCursor();
    cursor.reset(encoded.getArray(), 0, encoded.getSize());
    cursor.advance();
    return cursor;
  }

  private long findEntry(Bytes key) {
    keyBuffer.clear();
    keyBuffer.writeRaw(key.array(), key.offset(), key.length());
    return index.find(keyBuffer);
  }

  private static boolean isFlushedBy(long entry, int flushNumber) {
    return !CacheEntry.isDead(entry)
        && !CacheEntry.isDirty(entry)
        && ~CacheEntry.getState(entry) <= flushNumber;
  }
}
