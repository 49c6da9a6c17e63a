package dev.ebb.state.cache;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/**
 * The dirty entries of a task. Each entry's state is its index here.
 *
 * <p>A bit for each tells whether it is unchanged since the last mark, so a write touches no other
 * entry. See {@link ChangedEntries}.
 */
final class DirtyList {
  private static final int RETAINED_CAPACITY = 512;
  private static final int INDEX_BITS_PER_WORD = 6;

  private final SharedCache shared;
  private final LongArrayList entries = new LongArrayList();
  private final EntryLoader loader = new EntryLoader();

  /** The entries past its end have changed. */
  private long[] unchangedBits = {};

  private long byteCount;
  private long unchangedBytes;

  DirtyList(SharedCache shared) {
    this.shared = shared;
  }

  /** Records that the value of {@code entry} is about to change. */
  void markModified(long entry) {
    int index = CacheEntry.getState(entry);
    int wordIndex = index >> INDEX_BITS_PER_WORD;
    if (index < 0) {
      addEntry(entry);
    } else if (wordIndex < unchangedBits.length) {
      // A branch on the bit would often be mispredicted.
      long word = unchangedBits[wordIndex];
      unchangedBits[wordIndex] = word & ~(1L << index);
      unchangedBytes -= (word >>> index & 1) * CacheEntry.getSize(entry);
    }
  }

  /** Puts {@code replacement} at the index of {@code entry}, whose size it has unless modified. */
  void replace(long entry, long replacement) {
    setEntry(CacheEntry.getState(entry), replacement);
    byteCount += CacheEntry.getSize(replacement) - CacheEntry.getSize(entry);
  }

  /**
   * Removes the entry that became dirty last, which was after the mark. The caller sets its state.
   */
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
    int fullWordCount = entries.size() >> INDEX_BITS_PER_WORD;
    if (unchangedBits.length != fullWordCount + 1) {
      unchangedBits = new long[fullWordCount + 1];
    }
    Arrays.fill(unchangedBits, -1);
    unchangedBits[fullWordCount] = ~(-1L << entries.size());
    unchangedBytes = byteCount;
  }

  void clearMark() {
    unchangedBits = new long[0];
    unchangedBytes = 0;
  }

  /** Makes the unchanged entries clean. */
  void removeUnchanged() {
    int keptCount = 0;
    for (int index = 0; index < entries.size(); index++) {
      if ((getChangedBits(index >> INDEX_BITS_PER_WORD) >>> index & 1) == 0) {
        CacheEntry.setState(entries.getLong(index), ~0);
      } else {
        setEntry(keptCount++, entries.getLong(index));
      }
    }
    entries.size(keptCount);
    entries.trim(RETAINED_CAPACITY);
    byteCount -= unchangedBytes;
    clearMark();
  }

  /** Returns the entries that have changed since the mark. */
  LongArrayList listChanged() {
    var changed = new LongArrayList();
    for (int first = 0; first < entries.size(); first += Long.SIZE) {
      long bits = getChangedBits(first >> INDEX_BITS_PER_WORD);
      if (entries.size() - first < Long.SIZE) {
        bits &= ~(-1L << entries.size());
      }
      for (; bits != 0; bits &= bits - 1) {
        changed.add(entries.getLong(first + Long.numberOfTrailingZeros(bits)));
      }
    }
    return changed;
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
    return loader.getEntry(entries, index);
  }

  private long getChangedBits(int wordIndex) {
    return wordIndex < unchangedBits.length ? ~unchangedBits[wordIndex] : -1;
  }

  private void addEntry(long entry) {
    CacheEntry.setState(entry, entries.size());
    entries.add(entry);
    byteCount += CacheEntry.getSize(entry);
    shared.recordGrowth(CacheEntry.getSize(entry));
  }

  private void setEntry(int index, long entry) {
    entries.set(index, entry);
    CacheEntry.setState(entry, index);
  }
}
