package dev.ebb.runtime.keyed;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import dev.ebb.state.KeyBatch;
import dev.ebb.state.StateUnavailableException;
import dev.ebb.state.TaskStore;
import java.util.Arrays;

/**
 * The rows of a batch's keys. A row holds the small values of one key, from all stages of a chain,
 * in one entry of the store. It is a sequence of cells: a column number, a length, and that many
 * bytes.
 *
 * <p>The rows are copied from the store in one pass, and the changed ones back in another, so that
 * the waits for memory overlap. In between, a write appends a new version of its row to a buffer,
 * and a rollback returns to the previous version.
 */
final class ValueRows {

  static final int MAX_COLUMN = Byte.MAX_VALUE;
  static final int MAX_VALUE_BYTES = Byte.MAX_VALUE;
  static final int NO_CELL = -1;

  private static final int HEADER_BYTES = 2;
  private static final long NOT_LOADED = -1;
  private static final int MAX_BUFFER_BYTES = 1 << 20;
  private static final int MAX_RETAINED_BYTES = 64 << 10;

  private final TaskState state;
  private final TaskStore store;
  private final KeyBatch keys;
  private final Decoder decoder = Decoder.createCopying();
  private Encoder buffer = new Encoder();

  /** The start and the end in {@link #buffer} of each row's latest version. */
  private long[] ranges = {};

  /** The same for the version that the store has. */
  private long[] storedRanges = {};

  private int rowCount;

  /** Pairs of a row's index and its range before a write of the transaction. */
  private long[] undoLog = new long[2];

  private int undoLogSize;
  private int newCellOffset;
  private boolean hasReadStore;

  ValueRows(TaskState state) {
    this.state = state;
    store = state.getStore();
    keys = store.createKeyBatch();
  }

  /** Returns a copy of {@code row} in which each column has its number in {@code tableNumbers}. */
  static Bytes renumberColumns(Bytes row, int[] tableNumbers) {
    byte[] copy = row.toByteArray();
    for (int offset = 0; offset < copy.length; offset += HEADER_BYTES + copy[offset + 1]) {
      copy[offset] = (byte) tableNumbers[copy[offset]];
    }
    return Bytes.wrap(copy);
  }

  /** Returns the index of the key's row, which is valid after {@link #loadAddedRows}. */
  int addKey(byte[] key, int offset, int length) {
    return keys.add(key, offset, length);
  }

  /**
   * Copies the cached rows. Any other is read by the call that needs it, which may have to wait.
   */
  void loadAddedRows() {
    int keyCount = keys.size();
    if (keyCount > ranges.length) {
      ranges = Arrays.copyOf(ranges, 2 * keyCount);
      storedRanges = Arrays.copyOf(storedRanges, 2 * keyCount);
    }
    keys.prefetch();
    for (int row = rowCount; row < keyCount; row++) {
      int start = buffer.getSize();
      boolean isLoaded = start < MAX_BUFFER_BYTES / 2 && keys.tryAppendValue(row, buffer);
      ranges[row] = isLoaded ? getRangeFrom(start) : NOT_LOADED;
      storedRanges[row] = ranges[row];
    }
    rowCount = keyCount;
  }

  /** Returns the offset of the column's cell, or {@link #NO_CELL}. */
  int findCell(int row, int column) {
    long range = ranges[row] == NOT_LOADED ? loadRow(row) : ranges[row];
    byte[] cells = buffer.getArray();
    for (int cell = getStart(range); cell < getEnd(range); cell += HEADER_BYTES + cells[cell + 1]) {
      if (cells[cell] == column) {
        return cell;
      }
    }
    return NO_CELL;
  }

  <V> V decodeCell(int cell, Codec<V> codec) {
    byte[] cells = buffer.getArray();
    decoder.reset(cells, cell + HEADER_BYTES, cells[cell + 1]);
    return codec.decode(decoder);
  }

  /**
   * Encodes {@code value}, and returns its length. {@link #putNewValue} or {@link #takeNewValue}
   * must follow.
   */
  <V> int encodeNewValue(Codec<V> codec, V value) {
    newCellOffset = buffer.extend(HEADER_BYTES);
    codec.encode(value, buffer);
    return buffer.getSize() - newCellOffset - HEADER_BYTES;
  }

  /** Returns the new value, which is valid until the next call. */
  Bytes takeNewValue() {
    int offset = newCellOffset + HEADER_BYTES;
    var value = new Bytes(buffer.getArray(), offset, buffer.getSize() - offset);
    buffer.truncate(newCellOffset);
    return value;
  }

  void putNewValue(int row, int column, int length) {
    int start = newCellOffset;
    int end = start + HEADER_BYTES + length;
    buffer.getArray()[start] = (byte) column;
    buffer.getArray()[start + 1] = (byte) length;
    int oldCell = findCell(row, column);
    if (buffer.getSize() > end) { // Rows were loaded behind the new cell.
      start = buffer.getSize();
      appendRange(newCellOffset, end);
    }
    finishVersion(row, start, oldCell);
  }

  void removeCell(int row, int column) {
    int cell = findCell(row, column);
    if (cell != NO_CELL) {
      finishVersion(row, buffer.getSize(), cell);
    }
  }

  /** Most calls use only their row, and then the store has no transaction to end. */
  void commit(boolean hasUsedStore) {
    if (hasUsedStore || hasReadStore) {
      hasReadStore = false;
      store.commit();
    }
    endTransaction();
  }

  /** Call it after the store's rollback, since it may store the committed rows. */
  void rollback() {
    for (int index = undoLogSize - 2; index >= 0; index -= 2) {
      ranges[(int) undoLog[index]] = undoLog[index + 1];
    }
    endTransaction();
  }

  /** Writes the changed rows to the store. Call it between transactions. */
  void storeRows() {
    int firstRow = Arrays.mismatch(ranges, 0, rowCount, storedRanges, 0, rowCount);
    if (firstRow < 0) {
      return;
    }
    keys.prepareWrites();
    for (int row = firstRow; row < rowCount; row++) {
      long range = ranges[row];
      if (range != storedRanges[row]) {
        storeRow(row, getStart(range), getEnd(range));
        storedRanges[row] = range;
      }
    }
    store.commit();
  }

  /** Commits and stores the rows, and removes them. */
  void clear() {
    undoLogSize = 0;
    storeRows();
    keys.clear();
    rowCount = 0;
    clearBuffer();
  }

  private void storeRow(int row, int start, int end) {
    if (start == end) {
      keys.remove(row);
    } else {
      keys.put(row, buffer.getArray(), start, end - start);
    }
  }

  private void endTransaction() {
    undoLogSize = 0;
    if (buffer.getSize() > MAX_BUFFER_BYTES) {
      unloadRows();
    }
  }

  private void unloadRows() {
    storeRows();
    Arrays.fill(ranges, 0, rowCount, NOT_LOADED);
    Arrays.fill(storedRanges, 0, rowCount, NOT_LOADED);
    clearBuffer();
  }

  private void clearBuffer() {
    if (buffer.getArray().length > MAX_RETAINED_BYTES) {
      buffer = new Encoder(MAX_RETAINED_BYTES);
    }
    buffer.clear();
  }

  private long loadRow(int row) {
    int start = buffer.getSize();
    try {
      keys.appendValue(row, buffer);
    } catch (StateUnavailableException e) {
      throw state.recordMiss(e);
    }
    hasReadStore = true;
    ranges[row] = getRangeFrom(start);
    storedRanges[row] = ranges[row];
    return ranges[row];
  }

  /** Appends all cells but {@code omittedCell} to the new version that begins at {@code start}. */
  private void finishVersion(int row, int start, int omittedCell) {
    long previous = ranges[row];
    if (omittedCell == NO_CELL) {
      appendRange(getStart(previous), getEnd(previous));
    } else {
      appendRange(getStart(previous), omittedCell);
      appendRange(
          omittedCell + HEADER_BYTES + buffer.getArray()[omittedCell + 1], getEnd(previous));
    }
    if (undoLogSize > 0 && undoLog[undoLogSize - 2] == row && getEnd(previous) == start) {
      overwritePreviousVersion(row, start);
      return;
    }
    if (undoLogSize == undoLog.length) {
      undoLog = Arrays.copyOf(undoLog, 2 * undoLogSize);
    }
    undoLog[undoLogSize++] = row;
    undoLog[undoLogSize++] = previous;
    ranges[row] = getRangeFrom(start);
  }

  /** Keeps a call that writes many times from filling the buffer. */
  private void overwritePreviousVersion(int row, int start) {
    int target = getStart(ranges[row]);
    int length = buffer.getSize() - start;
    System.arraycopy(buffer.getArray(), start, buffer.getArray(), target, length);
    buffer.truncate(target + length);
    ranges[row] = getRangeFrom(target);
  }

  private void appendRange(int start, int end) {
    if (start < end) {
      buffer.writeRaw(buffer.getArray(), start, end - start);
    }
  }

  private long getRangeFrom(int start) {
    return ((long) start << Integer.SIZE) | buffer.getSize();
  }

  private static int getStart(long range) {
    return (int) (range >>> Integer.SIZE);
  }

  private static int getEnd(long range) {
    return (int) range;
  }
}
