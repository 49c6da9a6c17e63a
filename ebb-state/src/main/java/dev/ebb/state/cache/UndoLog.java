package dev.ebb.state.cache;

import dev.ebb.api.codec.Encoder;
import java.util.Arrays;
import java.util.function.LongConsumer;

/** The writes of a transaction. It holds addresses, so no entry may move while it is not empty. */
final class UndoLog {
  /** A record is the written entry, the previous entry, and the latter's state and value length. */
  private static final int RECORD_LONGS = 3;

  private static final int INITIAL_RECORD_COUNT = 16;
  private static final int RETAINED_BYTES = 64 << 10;

  private final HashIndex index;
  private final DirtyList dirty;
  private long[] records = new long[INITIAL_RECORD_COUNT * RECORD_LONGS];
  private int end;
  private Encoder oldValues = new Encoder();

  UndoLog(HashIndex index, DirtyList dirty) {
    this.index = index;
    this.dirty = dirty;
  }

  /** Records that {@code entry} holds a key that was not cached. */
  void recordInsert(long entry) {
    addRecord(entry, CacheEntry.NONE, 0, 0);
  }

  /** Records that {@code entry} is about to replace {@code previous}. */
  void recordReplace(long entry, long previous) {
    addRecord(entry, previous, CacheEntry.getState(previous), 0);
  }

  /** Records that the value of {@code entry} is about to be overwritten in place. */
  void recordOverwrite(long entry) {
    if (end > 0 && records[end - RECORD_LONGS] == entry) {
      return; // Undoing the previous record also undoes this write.
    }
    addRecord(entry, entry, CacheEntry.getState(entry), CacheEntry.getValueLength(entry));
    CacheEntry.appendValue(entry, oldValues);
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
    oldValues.clear();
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
      if (previous == entry) {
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
  }

  /** Releases the buffers of an unusually large transaction that has ended. */
  void trimBuffers() {
    if (isEmpty() && records.length * Long.BYTES + oldValues.getArray().length > RETAINED_BYTES) {
      records = new long[INITIAL_RECORD_COUNT * RECORD_LONGS];
      oldValues = new Encoder();
    }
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
