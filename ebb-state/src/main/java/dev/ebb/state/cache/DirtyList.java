package dev.ebb.state.cache;

import it.unimi.dsi.fastutil.longs.LongArrayList;

/**
 * The dirty entries of a task. Each entry's state is its index here.
 *
 * <p>The entries that are unchanged since the last mark come first, so finding the others needs no
 * scan. See {@link ChangedEntries}.
 */
final class DirtyList {
  private static final int RETAINED_CAPACITY = 512;

  private final SharedCache shared;
  private final LongArrayList entries = new LongArrayList();
  private final EntryLoader loader = new EntryLoader();
  private long byteCount;
  private int unchangedCount;
  private long unchangedBytes;

  DirtyList(SharedCache shared) {
    this.shared = shared;
  }

  /** Records that the value of {@code entry} is about to change. */
  void markModified(long entry) {
    int index = CacheEntry.getState(entry);
    if (index < 0) {
      CacheEntry.setState(entry, entries.size());
      entries.add(entry);
      byteCount += CacheEntry.getSize(entry);
      shared.recordGrowth(CacheEntry.getSize(entry));
    } else if (index < unchangedCount) {
      swapEntries(index, --unchangedCount);
      unchangedBytes -= CacheEntry.getSize(entry);
    }
  }

  /** Puts {@code replacement} at the index of {@code entry}. */
  void replace(long entry, long replacement) {
    setEntry(CacheEntry.getState(entry), replacement);
    byteCount += CacheEntry.getSize(replacement) - CacheEntry.getSize(entry);
  }

  /** Removes the entry that became dirty last. The caller sets its state. */
  void removeLast() {
    byteCount -= CacheEntry.getSize(entries.popLong());
  }

  /** Empties the list. The caller sets the states of the entries. */
  void clear() {
    entries.clear();
    entries.trim(RETAINED_CAPACITY);
    byteCount = 0;
    clearMark();
  }

  void setMark() {
    unchangedCount = entries.size();
    unchangedBytes = byteCount;
  }

  /** Makes the unchanged entries clean. */
  void removeUnchanged() {
    for (int index = 0; index < entries.size(); index++) {
      if (index < unchangedCount) {
        CacheEntry.setState(entries.getLong(index), ~0);
      } else {
        setEntry(index - unchangedCount, entries.getLong(index));
      }
    }
    entries.size(entries.size() - unchangedCount);
    entries.trim(RETAINED_CAPACITY);
    byteCount -= unchangedBytes;
    clearMark();
  }

  int getUnchangedCount() {
    return unchangedCount;
  }

  void clearMark() {
    unchangedCount = 0;
    unchangedBytes = 0;
  }

  long getChangedBytes() {
    return byteCount - unchangedBytes;
  }

  long getByteCount() {
    return byteCount;
  }

  int getEntryCount() {
    return entries.size();
  }

  /** Returns an entry to a caller that goes through the list in order. */
  long getEntry(int index) {
    if (index % EntryLoader.BATCH_SIZE == 0) {
      loader.loadBatch(entries.elements(), index, entries.size());
    }
    return entries.getLong(index);
  }

  private void swapEntries(int first, int second) {
    long entry = entries.getLong(first);
    setEntry(first, entries.getLong(second));
    setEntry(second, entry);
  }

  private void setEntry(int index, long entry) {
    entries.set(index, entry);
    CacheEntry.setState(entry, index);
  }
}
