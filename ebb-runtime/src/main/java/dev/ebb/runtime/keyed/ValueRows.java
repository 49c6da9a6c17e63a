package dev.ebb.runtime.keyed;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import dev.ebb.state.Cells;
import dev.ebb.state.KeyBatch;
import dev.ebb.state.StateUnavailableException;
import dev.ebb.state.TaskStore;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a batch's keys. A row holds the small values of one key, from all stages of a chain,
 * in one entry of the store. It is a sequence of {@link Cells}.
 *
 * <p>A cell is read and overwritten within the cached entry.
 */
final class ValueRows {
  static final int MAX_COLUMN = Cells.MAX_COLUMN;
  static final int MAX_VALUE_BYTES = Cells.MAX_CONTENT_BYTES;
  static final int NO_CELL = KeyBatch.NO_CELL;

  private static final int HEADER_BYTES = Cells.HEADER_BYTES;

  /** A scan of fewer cells costs less than a cursor. */
  private static final int MIN_CURSOR_CELL_COUNT = 12;

  private final TaskState state;
  private final KeyForm form;
  private final RowCursors cursors;
  private final TaskStore store;
  private final KeyBatch keys;
  private final Decoder decoder = Decoder.createCopying();
  private final byte[] content = new byte[MAX_VALUE_BYTES];
  private final Encoder newCell;
  private int rowLength;
  private int cellLength;
  private int skippedCellCount;
  private boolean hasUsedStore;

  ValueRows(TaskState state, KeyBatch keys, KeyForm form) {
    this.form = form;
    cursors = new RowCursors(keys.getKeys());
    this.state = state;
    this.keys = keys;
    store = state.getStore();
    newCell = state.getBuffers().createEncoder();
  }

  /** Returns a copy of {@code row} in which each column has its number in {@code tableNumbers}. */
  static Bytes renumberColumns(Bytes row, int[] tableNumbers) {
    byte[] copy = row.toByteArray();
    for (int cell = 0; cell < copy.length; ) {
      int header = Cells.readHeader(copy, cell);
      int length = Cells.getContentLength(header);
      Cells.writeHeader(
          copy, cell, Cells.createHeader(tableNumbers[Cells.getColumn(header)], length));
      cell += HEADER_BYTES + length;
    }
    return Bytes.wrap(copy);
  }

  /** Returns the length of what {@link #getCopiedCell} reads. See {@link KeyBatch#tryCopyCell}. */
  int tryCopyCell(int row, int column, byte marker) {
    state.probeStack();
    return keys.tryCopyCell(row, column, marker, content);
  }

  Decoder getCopiedCell(int length) {
    decoder.reset(content, 0, length);
    return decoder;
  }

  /** Returns the column's cell, which is valid until the store's next use, or {@link #NO_CELL}. */
  int findCell(int row, int column) {
    state.probeStack();
    int length = keys.tryOpenCachedValue(row);
    if (length == KeyBatch.NOT_CACHED) {
      length = loadRow(row);
    }
    rowLength = length;
    if (!cursors.isEmpty()) {
      return scanFromCursor(row, column);
    }
    int cell = scanCells(0, length, column);
    // A form that reads the store may convert a key, which writes its row directly.
    if (skippedCellCount >= MIN_CURSOR_CELL_COUNT && !form.readsStore()) {
      var _ = cursors.openCursor(row);
    }
    return cell;
  }

  /** Call it when the batch's keys change, or a rollback restores rows. */
  void clearCursors() {
    cursors.clear();
  }

  private int scanFromCursor(int row, int column) {
    RowCursors.Cursor cursor = cursors.openCursor(row);
    int start = cursor.rowLength == rowLength ? cursor.cell : 0;
    int cell = scanCells(start, rowLength, column);
    if (cell == NO_CELL) {
      cell = scanCells(0, start, column);
    }
    cursor.cell = cell == NO_CELL ? start : cell;
    cursor.rowLength = rowLength;
    return cell;
  }

  private int scanCells(int start, int end, int column) {
    skippedCellCount = 0;
    for (int cell = start; cell < end; skippedCellCount++) {
      int header = Byte.toUnsignedInt(keys.getByte(cell)) | keys.getByte(cell + 1) << Byte.SIZE;
      int contentLength = Cells.getContentLength(header);
      if (Cells.getColumn(header) == column) {
        cellLength = contentLength;
        return cell;
      }
      cell += HEADER_BYTES + contentLength;
    }
    return NO_CELL;
  }

  /** Decodes the result of the last {@link #findCell}. */
  <V> V decodeCell(int cell, Codec<V> codec) {
    return codec.decode(openRange(cell + HEADER_BYTES, cellLength));
  }

  /**
   * Returns the rest of the last {@link #findCell}'s result, if that starts with {@code marker}.
   */
  @Nullable Decoder openMarkedCell(int cell, byte marker) {
    return keys.getByte(cell + HEADER_BYTES) == marker
        ? openRange(cell + HEADER_BYTES + 1, cellLength - 1)
        : null;
  }

  /** Starts a cell, and returns the buffer that its content must be appended to. */
  Encoder beginNewValue() {
    newCell.clear();
    newCell.extend(HEADER_BYTES);
    return newCell;
  }

  int getNewValueLength() {
    return newCell.getSize() - HEADER_BYTES;
  }

  /** Returns a view of the new content, which is valid until the next write. */
  Bytes getNewValue() {
    return new Bytes(newCell.getArray(), HEADER_BYTES, getNewValueLength());
  }

  void putNewValue(int row, int column) {
    Cells.writeHeader(newCell.getArray(), 0, Cells.createHeader(column, getNewValueLength()));
    state.probeStack();
    if (keys.tryOverwriteCell(row, newCell)) {
      hasUsedStore = true;
    } else {
      resizeCell(row, column);
    }
  }

  private void resizeCell(int row, int column) {
    int cell = findCell(row, column);
    replaceRange(
        row, cell == NO_CELL ? rowLength : cell, cell == NO_CELL ? 0 : HEADER_BYTES + cellLength);
  }

  void removeCell(int row, int column) {
    int cell = findCell(row, column);
    if (cell != NO_CELL) {
      newCell.clear();
      replaceRange(row, cell, HEADER_BYTES + cellLength);
    }
  }

  /** A call that has only read cached rows has no transaction to end. */
  void commit(boolean hasUsedOtherEntries) {
    if (hasUsedOtherEntries || hasUsedStore) {
      hasUsedStore = false;
      store.commit();
    }
  }

  private void replaceRange(int row, int offset, int length) {
    hasUsedStore = true;
    keys.replaceRange(offset, length, newCell);
    if (!cursors.isEmpty()) {
      cursors.openCursor(row).rowLength = rowLength - length + newCell.getSize();
    }
  }

  private Decoder openRange(int offset, int length) {
    keys.copyRange(offset, length, content, 0);
    return getCopiedCell(length);
  }

  private int loadRow(int row) {
    hasUsedStore = true;
    try {
      return keys.openValue(row);
    } catch (StateUnavailableException e) {
      throw state.recordMiss(e);
    }
  }
}
