package dev.ebb.runtime.keyed;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import dev.ebb.api.codec.FixedRow;
import dev.ebb.state.Cells;
import dev.ebb.state.KeyBatch;
import dev.ebb.state.StateUnavailableException;
import dev.ebb.state.cache.NativeCells;
import org.jspecify.annotations.Nullable;

/**
 * The row of a batch's current key. A row holds the small values of one key, from all stages of a
 * chain, in one entry of the store. It is a sequence of {@link Cells}.
 *
 * <p>A cell of a short, cached row is read and overwritten at its address. Any other access opens
 * the row through the {@link KeyBatch}. A column is given as the header of its empty cell.
 */
final class ValueRows {
  static final int MAX_COLUMN = Cells.MAX_COLUMN;
  static final int MAX_VALUE_BYTES = Cells.MAX_CONTENT_BYTES;

  private static final int NO_CELL = KeyBatch.NO_CELL;
  private static final int HEADER_BYTES = Cells.HEADER_BYTES;

  /** A scan of fewer cells costs less than a cursor. */
  private static final int MIN_CURSOR_CELL_COUNT = 12;

  private final TaskState state;
  private final BatchKeys keys;
  private final KeyBatch batch;
  private final RowCursors cursors;
  private final Decoder decoder = Decoder.createCopying();
  private final byte[] content = new byte[MAX_VALUE_BYTES];
  private final FixedRow.Buffers buffers = new FixedRow.Buffers();
  private final Encoder newCell;
  private int rowLength;
  private int cellLength;
  private int skippedCellCount;

  ValueRows(TaskState state, BatchKeys keys, KeyBatch batch) {
    this.state = state;
    this.keys = keys;
    this.batch = batch;
    cursors = new RowCursors(batch.getKeys());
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

  FixedRow.Buffers getBuffers() {
    return buffers;
  }

  boolean hasAddresses() {
    return batch.hasAddresses();
  }

  /**
   * Returns the address of the column's cell, which is positive and is valid until the store's next
   * use. Otherwise the result is {@link KeyBatch#NO_CELL}, or the cell has no address.
   */
  long findAddress(int columnBits) {
    state.probeStack();
    long cell = batch.findCell(keys.useRow(), columnBits);
    return cell == KeyBatch.NOT_CACHED ? loadAddress(columnBits) : cell;
  }

  /** See {@link KeyBatch#tryPrepareOverwrite}. */
  boolean tryPrepareOverwrite(long address, int length) {
    return batch.tryPrepareOverwrite(keys.getCurrentIndex(), address, length);
  }

  void cancelOverwrite() {
    batch.cancelOverwrite();
  }

  /** Returns the content of the cell that {@link #findAddress} has reported as {@code address}. */
  @Nullable Decoder openCell(int columnBits, long address) {
    if (address > 0) {
      return openRange(
          address + HEADER_BYTES, Cells.getContentLength(NativeCells.getPrefix(address)));
    }
    return address == NO_CELL ? null : copyCell(columnBits);
  }

  /** Returns a copy of a range within a cell. */
  Decoder openRange(long address, int length) {
    NativeCells.copyToArray(address, content, length);
    decoder.reset(content, 0, length);
    return decoder;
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

  void putNewValue(int columnBits) {
    int header = Cells.addContentLength(columnBits, getNewValueLength());
    Cells.writeHeader(newCell.getArray(), 0, header);
    long address = findAddress(columnBits);
    if (address > 0
        && (char) NativeCells.getPrefix(address) == header
        && tryPrepareOverwrite(address, newCell.getSize())) {
      NativeCells.copyFromArray(newCell.getArray(), address, newCell.getSize());
    } else {
      replaceCell(columnBits);
    }
  }

  void removeCell(int columnBits) {
    if (findAddress(columnBits) != NO_CELL) {
      newCell.clear();
      replaceCell(columnBits);
    }
  }

  /** Call it when the batch's keys change, or a rollback restores rows. */
  void clearCursors() {
    cursors.clear();
  }

  private long loadAddress(int columnBits) {
    if (!batch.hasAddresses()) {
      return KeyBatch.NOT_CACHED;
    }
    int row = keys.openRow();
    openRow(row);
    return batch.findCell(row, columnBits);
  }

  private @Nullable Decoder copyCell(int columnBits) {
    int cell = findOffset(keys.openRow(), columnBits);
    if (cell == NO_CELL) {
      return null;
    }
    batch.copyRange(cell + HEADER_BYTES, cellLength, content, 0);
    decoder.reset(content, 0, cellLength);
    return decoder;
  }

  /** Replaces or adds the column's cell with {@link #newCell}, or removes it if that is empty. */
  private void replaceCell(int columnBits) {
    int row = keys.openRow();
    int cell = findOffset(row, columnBits);
    int length = cell == NO_CELL ? 0 : HEADER_BYTES + cellLength;
    if (length == 0 && newCell.getSize() == 0) {
      return;
    }
    state.requireCommit();
    batch.replaceRange(cell == NO_CELL ? rowLength : cell, length, newCell);
    if (!cursors.isEmpty()) {
      cursors.openCursor(row).rowLength = rowLength - length + newCell.getSize();
    }
  }

  /** Opens the row, and returns the offset of the column's cell or {@link #NO_CELL}. */
  private int findOffset(int row, int columnBits) {
    openRow(row);
    if (!cursors.isEmpty()) {
      return scanFromCursor(row, columnBits);
    }
    int cell = scanCells(0, rowLength, columnBits);
    // A form that reads the store may convert a key, which writes its row directly.
    if (skippedCellCount >= MIN_CURSOR_CELL_COUNT && !keys.getForm().readsStore()) {
      var _ = cursors.openCursor(row);
    }
    return cell;
  }

  private int scanFromCursor(int row, int columnBits) {
    RowCursors.Cursor cursor = cursors.openCursor(row);
    int start = cursor.rowLength == rowLength ? cursor.cell : 0;
    int cell = scanCells(start, rowLength, columnBits);
    if (cell == NO_CELL) {
      cell = scanCells(0, start, columnBits);
    }
    cursor.cell = cell == NO_CELL ? start : cell;
    cursor.rowLength = rowLength;
    return cell;
  }

  private int scanCells(int start, int end, int columnBits) {
    skippedCellCount = 0;
    for (int cell = start; cell < end; skippedCellCount++) {
      int header = Byte.toUnsignedInt(batch.getByte(cell)) | batch.getByte(cell + 1) << Byte.SIZE;
      int contentLength = Cells.getContentLength(header);
      if ((header & Cells.COLUMN_MASK) == columnBits) {
        cellLength = contentLength;
        return cell;
      }
      cell += HEADER_BYTES + contentLength;
    }
    return NO_CELL;
  }

  private void openRow(int row) {
    rowLength = batch.tryOpenCachedValue(row);
    if (rowLength == KeyBatch.NOT_CACHED) {
      state.requireCommit();
      try {
        rowLength = batch.openValue(row);
      } catch (StateUnavailableException e) {
        throw state.recordMiss(e);
      }
    }
  }
}
