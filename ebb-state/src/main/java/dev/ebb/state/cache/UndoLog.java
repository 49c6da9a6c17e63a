package dev.ebb.state.cache;

import dev.ebb.api.codec.Encoder;
import dev.ebb.api.codec.ScratchBuffers;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** The writes of a transaction. It holds addresses, so no entry may move while it is not empty. */
final class UndoLog {
  /**
   * A record is the written entry, the previous entry, and the latter's state and value length.
   * That of a range has its negated address and its length instead.
   */
  private static final int RECORD_LONGS = 3;

  private static final int INITIAL_RECORD_COUNT = 16;

  /** A smaller transaction copies an entry again, which costs less than a set of the saved ones. */
  private static final int MAX_UNINDEXED_BYTES = 32 << 10;

  private static final long MAX_REPLACED_BYTES = 4 << 20;

  /** Holds a few cells. Later writes of a transaction save their whole entries. */
  private static final int MAX_RANGE_WORDS = 32;

  private final HashIndex index;
  private final DirtyList dirty;
  private final Encoder oldValues;
  private long[] records = new long[INITIAL_RECORD_COUNT * RECORD_LONGS];
  private int end;
  private final long[] oldRanges = new long[MAX_RANGE_WORDS];
  private int rangeEnd;
  private long replacedBytes;

  /** The written entries of the records before {@link #indexedEnd}, in a large transaction. */
  private @Nullable LongSet savedEntries;

  private int indexedEnd;

  UndoLog(HashIndex index, DirtyList dirty, Encoder oldValues) {
    this.index = index;
    this.dirty = dirty;
    this.oldValues = oldValues;
  }

  /** Records that {@code entry} holds a key that was not cached. */
  void recordInsert(long entry) {
    addRecord(entry, CacheEntry.NONE, 0, 0);
  }

  /** Records that {@code entry} is about to replace {@code previous}. */
  void recordReplace(long entry, long previous) {
    addRecord(entry, previous, CacheEntry.getState(previous), 0);
    replacedBytes += CacheEntry.getSize(previous);
  }

  /** Returns whether entries should stop shrinking, as no replaced one is freed before the end. */
  boolean hasReplacedManyBytes() {
    return replacedBytes > MAX_REPLACED_BYTES;
  }

  /** Records that the value of {@code entry} is about to be overwritten in place. */
  void recordOverwrite(long entry) {
    if (end > 0 && (savesEntry(end - RECORD_LONGS, entry) || (isLarge() && isSaved(entry)))) {
      return; // Undoing an earlier record also undoes this write.
    }
    addRecord(entry, entry, CacheEntry.getState(entry), CacheEntry.getValueLength(entry));
    CacheEntry.appendValue(entry, oldValues);
  }

  /**
   * Records that a range of the value of {@code entry} is about to be overwritten, and marks the
   * entry as modified. Returns false, and does neither, if the log has no room.
   */
  boolean tryRecordRange(long entry, long address, int length) {
    int start = rangeEnd;
    int wordCount = countWords(length);
    if (start + wordCount > MAX_RANGE_WORDS) {
      return false;
    }
    for (int index = 0; index < wordCount; index++) {
      oldRanges[start + index] = NativeMemory.getLong(address + (long) index * Long.BYTES);
    }
    addRecord(entry, -address, CacheEntry.getState(entry), length);
    rangeEnd = start + wordCount;
    dirty.markModified(entry);
    return true;
  }

  /** Undoes the write that has followed {@link #tryRecordRange}, and keeps its record. */
  void restoreLastRange() {
    restoreRange(end - RECORD_LONGS);
  }

  boolean isEmpty() {
    return end == 0;
  }

  /** Passes each written entry to {@code consumer}. The last one of a key has its final value. */
  void forEachWrittenEntry(LongConsumer consumer) {
    for (int position = 0; position < end; position += RECORD_LONGS) {
      consumer.accept(records[position]);
    }
  }

  void clear() {
    end = 0;
    rangeEnd = 0;
    oldValues.clear();
    replacedBytes = 0;
    if (savedEntries != null) {
      savedEntries = null;
      indexedEnd = 0;
    }
  }

  /** Undoes the writes, last first, so an entry that was clean is last in the dirty list. */
  void undoWrites() {
    while (end > 0) {
      end -= RECORD_LONGS;
      long entry = records[end];
      long previous = records[end + 1];
      int state = (int) (records[end + 2] >> Integer.SIZE);
      if (previous == CacheEntry.NONE) {
        dirty.removeLast();
        index.remove(entry);
        CacheEntry.setState(entry, CacheEntry.DEAD);
        continue;
      }
      if (previous < 0) {
        restoreRange(end);
        rangeEnd -= countWords((int) records[end + 2]);
        previous = entry;
      } else if (previous == entry) {
        restoreValue(entry, (int) records[end + 2]);
      } else {
        dirty.replace(entry, previous);
        index.replace(entry, previous);
        CacheEntry.setState(entry, CacheEntry.DEAD);
      }
      if (state < 0) {
        dirty.removeLast();
        CacheEntry.setState(previous, state);
      }
    }
    clear();
  }

  /** Releases the records of a large transaction. The log must be empty. */
  void trimRecords() {
    if (records.length > ScratchBuffers.MAX_RETAINED_BYTES / Long.BYTES) {
      records = new long[INITIAL_RECORD_COUNT * RECORD_LONGS];
    }
  }

  /** The rest of the last saved word may belong to a link or another entry, so it is left out. */
  private void restoreRange(int position) {
    int length = (int) records[position + 2];
    int start = rangeEnd - countWords(length);
    for (int index = 0; index < length; index++) {
      long word = oldRanges[start + index / Long.BYTES];
      NativeMemory.setByte(-records[position + 1] + index, (byte) (word >>> (index * Byte.SIZE)));
    }
  }

  private static int countWords(int byteCount) {
    return (byteCount + Long.BYTES - 1) >>> 3;
  }

  private boolean savesEntry(int position, long entry) {
    return records[position] == entry && !isRange(position);
  }

  private boolean isRange(int position) {
    return records[position + 1] < 0;
  }

  private boolean isLarge() {
    return (long) end * Long.BYTES + oldValues.getSize() > MAX_UNINDEXED_BYTES;
  }

  private boolean isSaved(long entry) {
    if (savedEntries == null) {
      savedEntries = new LongOpenHashSet();
    }
    for (; indexedEnd < end; indexedEnd += RECORD_LONGS) {
      if (!isRange(indexedEnd)) {
        savedEntries.add(records[indexedEnd]);
      }
    }
    return savedEntries.contains(entry);
  }

  private void restoreValue(long entry, int length) {
    int offset = oldValues.getSize() - Math.max(length, 0);
    CacheEntry.setValue(entry, oldValues.getArray(), offset, length);
    oldValues.truncate(offset);
  }

  private void addRecord(long entry, long previous, int state, int valueLength) {
    if (end == records.length) {
      records = Arrays.copyOf(records, 2 * end);
    }
    records[end] = entry;
    records[end + 1] = previous;
    records[end + 2] = ((long) state << Integer.SIZE) | Integer.toUnsignedLong(valueLength);
    end += RECORD_LONGS;
  }
}
