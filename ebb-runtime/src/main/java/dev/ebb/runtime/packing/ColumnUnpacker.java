package dev.ebb.runtime.packing;

import static dev.ebb.runtime.packing.NumberColumn.checkRange;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.CellLayout;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.DecodingException;
import dev.ebb.api.codec.Encoder;
import java.util.List;

/** Reverses a {@link ColumnPacker}. Every pointer that it writes is valid, whatever its input. */
public final class ColumnUnpacker {
  private static final ThreadLocal<long[]> COLUMNS =
      ThreadLocal.withInitial(() -> new long[ColumnPacker.MAX_ROW_COUNT]);
  private static final ThreadLocal<IntegerColumns.Reader> INTEGER_READERS =
      ThreadLocal.withInitial(() -> new IntegerColumns.Reader(ColumnPacker.MAX_ROW_COUNT));

  private final long[] values = COLUMNS.get();
  private final IntegerColumns.Reader integers = INTEGER_READERS.get();
  private final Decoder input;
  private final Encoder cells;
  private final int maxBytes;

  private ColumnUnpacker(Decoder input, Encoder cells, int maxBytes) {
    this.input = input;
    this.cells = cells;
    this.maxBytes = maxBytes;
  }

  /** Reads only the row count of packed rows, or throws {@link DecodingException}. */
  public static int readRowCount(Decoder input) {
    return checkRange(input.readVarLong() - 1, ColumnPacker.MAX_ROW_COUNT - 1) + 1;
  }

  /**
   * Replaces the content of {@code cells} by the adjacent rows, and then what they point to.
   * Returns the row count, or throws {@link DecodingException}.
   */
  public static int unpackRows(CellLayout layout, Decoder input, Encoder cells) {
    int rowCount = readRowCount(input);
    int cellBytes = checkRange(input.readVarLong(), Integer.MAX_VALUE / 2);
    int maxRemaining =
        Padding.computeMaxRemaining(input, cellBytes / ColumnPacker.EXPANSION_FACTOR);
    cells.clear();
    var unpacker = new ColumnUnpacker(input, cells, cellBytes);
    unpacker.readTable(layout, unpacker.allocateBytes(rowCount * layout.getRowBytes()), rowCount);
    Padding.skipPadding(input, maxRemaining);
    return rowCount;
  }

  private int allocateBytes(int byteCount) {
    return cells.extend(checkRange(byteCount, maxBytes - cells.getSize()));
  }

  private void readTable(CellLayout layout, int tableOffset, int count) {
    int rowBytes = layout.getRowBytes();
    integers.reset();
    for (int index = 0; index < layout.getColumnCount(); index++) {
      if (ColumnPacker.isInteger(layout.getColumn(index))) {
        integers.readColumn(input, values, count);
        scatterCells(tableOffset + Long.BYTES * index, rowBytes, count);
      }
    }
    for (int index = 0; index < layout.getColumnCount(); index++) {
      int firstOffset = tableOffset + Long.BYTES * index;
      CellLayout.Column column = layout.getColumn(index);
      switch (column.kind()) {
        case SIGNED, UNSIGNED, BYTE, FLOAT -> {
          continue;
        }
        case WORD -> WordColumn.readColumn(input, values, count);
        case DOUBLE -> DecimalColumn.readColumn(input, values, count);
        case TEXT -> readTexts(firstOffset, rowBytes, count);
        case ENCODED -> readEncodings(firstOffset, rowBytes, count);
        case UNION -> {
          readUnion(column.variants(), firstOffset, rowBytes, count);
          continue;
        }
      }
      scatterCells(firstOffset, rowBytes, count);
    }
  }

  private void scatterCells(int firstOffset, int rowBytes, int count) {
    byte[] array = cells.getArray();
    long[] values = this.values;
    for (int row = 0, offset = firstOffset; row < count; row++, offset += rowBytes) {
      Words.setWord(array, offset, values[row]);
    }
  }

  private void readTexts(int firstOffset, int rowBytes, int count) {
    TextColumn.readColumn(input, values, count, cells, maxBytes);
    for (int row = 0; row < count; row++) {
      int sizeBytes = TextColumn.getLength(values[row]);
      if (sizeBytes == 0) {
        throw new DecodingException("row " + row + " of a text column has no text");
      }
      values[row] =
          CellLayout.createPointer(
              TextColumn.getOffset(values[row]) - firstOffset - row * rowBytes, sizeBytes);
    }
  }

  private void readEncodings(int firstOffset, int rowBytes, int count) {
    UnpackedRecords records = UnpackedRecords.readRecords(input);
    if (records.getRecordCount() != count) {
      throw new DecodingException(
          "a column of " + count + " rows has " + records.getRecordCount() + " values");
    }
    var encodings = new Decoder(records.getRecords(0, count));
    for (int row = 0; row < count; row++) {
      Bytes encoding = encodings.readBytes();
      int offset = allocateBytes(encoding.length());
      System.arraycopy(
          encoding.array(), encoding.offset(), cells.getArray(), offset, encoding.length());
      values[row] =
          CellLayout.createPointer(offset - firstOffset - row * rowBytes, encoding.length());
    }
  }

  private void readUnion(List<CellLayout> variants, int firstOffset, int rowBytes, int count) {
    long[] values = this.values;
    NumberColumn.readColumn(input, values, count);
    int[] rowCounts = new int[variants.size()];
    for (int row = 0, runEnd; row < count; row = runEnd) {
      runEnd = ColumnPacker.findRunEnd(values, row, count);
      rowCounts[checkRange(values[row], rowCounts.length - 1)] += runEnd - row;
    }
    int[] widths = new int[rowCounts.length];
    int[] ends = new int[rowCounts.length];
    for (int variant = 0; variant < ends.length; variant++) {
      widths[variant] = variants.get(variant).getRowBytes();
      ends[variant] = allocateBytes(rowCounts[variant] * widths[variant]);
    }
    byte[] array = cells.getArray();
    for (int row = 0, offset = firstOffset; row < count; ) {
      int variant = (int) values[row];
      int width = widths[variant];
      int target = ends[variant];
      for (int runEnd = ColumnPacker.findRunEnd(values, row, count); row < runEnd; row++) {
        Words.setWord(array, offset, CellLayout.createPointer(target - offset, variant));
        offset += rowBytes;
        target += width;
      }
      ends[variant] = target;
    }
    for (int variant = 0; variant < ends.length; variant++) {
      int rowCount = rowCounts[variant];
      if (rowCount > 0) {
        readTable(variants.get(variant), ends[variant] - rowCount * widths[variant], rowCount);
      }
    }
  }
}
