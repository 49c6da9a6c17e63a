package dev.ebb.runtime.keyed;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Encoder;
import dev.ebb.state.TaskStore;
import dev.ebb.state.format.KeyHash;
import java.util.Arrays;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A modifiable copy of an entry with a few mappings: the latest of their deadlines, {@link
 * #MARKER}, and a <em>cell</em> for each. A cell is addressed by its offset, and has these parts:
 *
 * <pre>
 * 1 byte   the value's length, or LARGE_VALUE; the high bit is set if there is a deadline
 * 3 bytes  the key's length
 * 6 bytes  the deadline, if any
 * the key, and then the value unless it is large
 * </pre>
 */
final class MapBucket {
  static final int NO_CELL = -1;

  /** A longer value has an entry of its own, so that its neighbors' writes do not copy it. */
  static final int MAX_VALUE_BYTES = 96;

  /** Follows the deadline. It tells a map's only bucket from a {@link MapHeader}. */
  static final int MARKER = 1;

  private static final int FIRST_CELL = Deadlines.BYTES + 1;
  private static final int LARGE_VALUE = 0x7F;
  private static final int DEADLINE_FLAG = 0x80;
  private static final int MAX_CELL_COUNT = 16;
  private static final int MAX_BYTES = 1024;

  private final Encoder entry;
  private int cellCount;

  MapBucket(Encoder entry) {
    this.entry = entry;
  }

  /** Returns the stored form. It is complete after {@link #removeExpiredCells}. */
  Encoder getEntry() {
    return entry;
  }

  void clear() {
    entry.clear();
    Deadlines.appendDeadline(0, entry);
    entry.writeByte(MARKER);
  }

  /** Reads the entry that {@code state} has selected, or becomes empty if that has expired. */
  void readEntry(TaskState state, long nowMs) {
    if (!state.readInto(entry) || Deadlines.readDeadline(entry.getArray(), 0) <= nowMs) {
      clear();
    }
  }

  void writeEntry(TaskState state, long nowMs) {
    removeExpiredCells(nowMs);
    if (cellCount == 0) {
      state.remove();
    } else {
      state.putRaw(entry.getArray(), entry.getSize());
    }
  }

  /** Returns whether the last written content calls for more buckets. */
  boolean isOverfull() {
    return cellCount > MAX_CELL_COUNT || (cellCount > 2 && entry.getSize() > MAX_BYTES);
  }

  /** Returns whether the last written content calls for fewer buckets. */
  boolean isUnderfull() {
    return cellCount <= 1 || (cellCount == 2 && entry.getSize() < MAX_BYTES / 4);
  }

  int findCell(Encoder key, long nowMs) {
    byte[] cells = entry.getArray();
    int keyLength = key.getSize();
    long firstWord = KeyHash.readWord(key.getArray(), 0, keyLength);
    for (int cell = FIRST_CELL; cell < entry.getSize(); cell = getEnd(cell)) {
      int start = getKeyStart(cell);
      if (getKeyLength(cell) == keyLength
          && KeyHash.readWord(cells, start, keyLength) == firstWord
          && Arrays.equals(cells, start, start + keyLength, key.getArray(), 0, keyLength)
          && getDeadlineMs(cell) > nowMs) {
        return cell;
      }
    }
    return NO_CELL;
  }

  /** Returns the cells that have not expired. */
  IntStream streamCells(long nowMs) {
    return IntStream.iterate(FIRST_CELL, cell -> cell < entry.getSize(), this::getEnd)
        .filter(cell -> getDeadlineMs(cell) > nowMs);
  }

  long getDeadlineMs(int cell) {
    return hasDeadline(cell)
        ? Deadlines.readDeadline(entry.getArray(), cell + Integer.BYTES)
        : Deadlines.NEVER;
  }

  /** Returns a view, which is valid until the next change. */
  Bytes getKey(int cell) {
    return new Bytes(entry.getArray(), getKeyStart(cell), getKeyLength(cell));
  }

  boolean hasLargeValue(int cell) {
    return (entry.getArray()[cell] & LARGE_VALUE) == LARGE_VALUE;
  }

  /** Like {@link #getKey}, for a value that is not large. */
  Bytes getValue(int cell) {
    int start = getKeyStart(cell) + getKeyLength(cell);
    return new Bytes(entry.getArray(), start, getEnd(cell) - start);
  }

  /** Replaces {@code oldCell}, or appends if it is {@link #NO_CELL}. A large value is null. */
  void putCell(int oldCell, Encoder key, long deadlineMs, @Nullable Bytes value) {
    int start = entry.getSize();
    boolean hasDeadline = deadlineMs != Deadlines.NEVER;
    entry.writeInt(
        (Objects.checkIndex(key.getSize(), TaskStore.MAX_KEY_BYTES + 1) << Byte.SIZE)
            | (hasDeadline ? DEADLINE_FLAG : 0)
            | (value == null
                ? LARGE_VALUE
                : Objects.checkIndex(value.length(), MAX_VALUE_BYTES + 1)));
    if (hasDeadline) {
      Deadlines.appendDeadline(deadlineMs, entry);
    }
    entry.writeRaw(key.getArray(), 0, key.getSize());
    if (value != null) {
      entry.writeRaw(value.array(), value.offset(), value.length());
    }
    if (oldCell != NO_CELL) {
      moveLastCell(start, oldCell);
    }
  }

  void appendCell(MapBucket source, int cell) {
    entry.writeRaw(source.entry.getArray(), cell, source.getEnd(cell) - cell);
  }

  void removeCell(int cell) {
    int end = getEnd(cell);
    System.arraycopy(entry.getArray(), end, entry.getArray(), cell, entry.getSize() - end);
    entry.truncate(entry.getSize() - (end - cell));
  }

  /** Keeps the order of the cells, so that an update does not change that of the map's keys. */
  private void moveLastCell(int lastCell, int oldCell) {
    int length = entry.getSize() - lastCell;
    int oldEnd = getEnd(oldCell);
    int growth = length - (oldEnd - oldCell);
    if (growth == 0) {
      System.arraycopy(entry.getArray(), lastCell, entry.getArray(), oldCell, length);
    } else {
      byte[] cells = entry.getArray();
      byte[] moved = Arrays.copyOfRange(cells, lastCell, lastCell + length);
      System.arraycopy(cells, oldEnd, cells, oldEnd + growth, lastCell - oldEnd);
      System.arraycopy(moved, 0, cells, oldCell, length);
    }
    entry.truncate(lastCell + growth);
  }

  private void removeExpiredCells(long nowMs) {
    long latestMs = 0;
    int target = FIRST_CELL;
    cellCount = 0;
    for (int cell = FIRST_CELL, end; cell < entry.getSize(); cell = end) {
      end = getEnd(cell);
      long deadlineMs = getDeadlineMs(cell);
      if (deadlineMs > nowMs) {
        if (target != cell) {
          System.arraycopy(entry.getArray(), cell, entry.getArray(), target, end - cell);
        }
        target += end - cell;
        latestMs = Math.max(latestMs, deadlineMs);
        cellCount++;
      }
    }
    entry.truncate(target);
    Deadlines.setDeadline(entry, latestMs);
  }

  private boolean hasDeadline(int cell) {
    return entry.getArray()[cell] < 0;
  }

  private int getKeyLength(int cell) {
    return (int) KeyHash.readWord(entry.getArray(), cell, Integer.BYTES) >>> Byte.SIZE;
  }

  private int getKeyStart(int cell) {
    return cell + Integer.BYTES + (hasDeadline(cell) ? Deadlines.BYTES : 0);
  }

  private int getEnd(int cell) {
    int valueLength = entry.getArray()[cell] & LARGE_VALUE;
    return getKeyStart(cell) + getKeyLength(cell) + (valueLength == LARGE_VALUE ? 0 : valueLength);
  }
}
