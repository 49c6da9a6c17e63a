package dev.ebb.state.cache;

import it.unimi.dsi.fastutil.longs.LongArrayList;

/**
 * The dirty entries of a task. Each entry's state is its index here.
 *
 * <p>An export divides the list into three ranges: exported entries, entries modified after the
 * current pass exported them, and entries that the pass has yet to reach. Hot entries therefore
 * cannot starve the others, and the final delta needs no scan.
 */
final class DirtyList {
  private static final int RETAINED_CAPACITY = 1 << 14;

  private final SharedCache shared;
  private final LongArrayList entries = new LongArrayList();
  private final EntryLoader loader = new EntryLoader();
  private long byteCount;
  private int exportedCount;
  private int passIndex;
  private long exportedBytes;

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
    } else if (index < exportedCount) {
      swapEntries(index, --exportedCount);
      exportedBytes -= CacheEntry.getSize(entry);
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
    resetExport();
  }

  /** Marks one more entry as exported and returns it. There must be an unexported one. */
  long takeUnexported() {
    if (passIndex == entries.size()) {
      passIndex = exportedCount;
    }
    long entry = entries.getLong(passIndex);
    swapEntries(passIndex++, exportedCount++);
    exportedBytes += CacheEntry.getSize(entry);
    return entry;
  }

  void markAllExported() {
    exportedCount = entries.size();
    passIndex = exportedCount;
    exportedBytes = byteCount;
  }

  /** Makes the exported entries clean. */
  void removeExported() {
    for (int index = 0; index < entries.size(); index++) {
      if (index < exportedCount) {
        CacheEntry.setState(entries.getLong(index), ~0);
      } else {
        setEntry(index - exportedCount, entries.getLong(index));
      }
    }
    entries.size(entries.size() - exportedCount);
    entries.trim(RETAINED_CAPACITY);
    byteCount -= exportedBytes;
    resetExport();
  }

  int getExportedCount() {
    return exportedCount;
  }

  void resetExport() {
    exportedCount = 0;
    passIndex = 0;
    exportedBytes = 0;
  }

  long getUnexportedBytes() {
    return byteCount - exportedBytes;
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
