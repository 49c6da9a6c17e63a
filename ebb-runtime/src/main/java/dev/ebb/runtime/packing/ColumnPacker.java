package dev.ebb.runtime.packing;

import dev.ebb.api.codec.CellLayout;
import dev.ebb.api.codec.Encoder;
import java.util.List;

/**
 * Packs the rows of a {@link CellLayout} by column, for a {@link ColumnUnpacker}. See {@code
 * journal/decisions/typed-columns.md}.
 *
 * <pre>
 * packed: the row count, the bytes of the rows and of what they point to, a table, padding
 * table:  each column
 * union:  each row's variant, then the table of each variant that has rows
 * </pre>
 */
public final class ColumnPacker {
  /** So many rows stay in the CPU's cache while their columns are read. */
  public static final int MAX_ROW_COUNT = 512;

  /** Cells take up to this many times the bytes of their varints, which set the padding. */
  static final int EXPANSION_FACTOR = Long.BYTES;

  private static final ThreadLocal<long[]> COLUMNS =
      ThreadLocal.withInitial(() -> new long[MAX_ROW_COUNT]);

  private final long[] values = COLUMNS.get();
  private final byte[] array;
  private final Encoder output;

  private ColumnPacker(byte[] array, Encoder output) {
    this.array = array;
    this.output = output;
  }

  /**
   * Appends the rows at the first {@code rowCount} of {@code rowOffsets}. With what they point to,
   * they take {@code cellBytes} of {@code array}, and eight further bytes must follow the last.
   */
  public static void packRows(
      CellLayout layout,
      byte[] array,
      int[] rowOffsets,
      int rowCount,
      int cellBytes,
      Encoder output) {
    output.writeVarLong(rowCount);
    output.writeVarLong(cellBytes);
    int minEndOffset = Padding.computeMinEndOffset(output, cellBytes / EXPANSION_FACTOR);
    new ColumnPacker(array, output).writeTable(layout, rowOffsets, 0, rowCount);
    Padding.writePadding(output, minEndOffset);
  }

  private void writeTable(CellLayout layout, int[] rowOffsets, int first, int count) {
    for (int index = 0; index < layout.getColumnCount(); index++) {
      int columnOffset = Long.BYTES * index;
      gatherCells(rowOffsets, first, count, columnOffset);
      CellLayout.Column column = layout.getColumn(index);
      switch (column.kind()) {
        case SIGNED, UNSIGNED, BYTE, FLOAT -> IntegerColumn.writeColumn(values, count, output);
        case WORD -> WordColumn.writeColumn(values, count, output);
        case DOUBLE -> DecimalColumn.writeColumn(values, count, output);
        case TEXT -> writeTexts(rowOffsets, first, count, columnOffset);
        case ENCODED -> writeEncodings(rowOffsets, first, count, columnOffset);
        case UNION -> writeUnion(column.variants(), rowOffsets, first, count, columnOffset);
      }
    }
  }

  private void gatherCells(int[] rowOffsets, int first, int count, int columnOffset) {
    byte[] array = this.array;
    long[] values = this.values;
    for (int row = 0; row < count; row++) {
      values[row] = Words.getWord(array, rowOffsets[first + row] + columnOffset);
    }
  }

  private void writeTexts(int[] rowOffsets, int first, int count, int columnOffset) {
    for (int row = 0; row < count; row++) {
      int offset = rowOffsets[first + row] + columnOffset + CellLayout.getDistance(values[row]);
      int prefixBytes = Words.getVarintLength(Words.getWord(array, offset));
      values[row] =
          TextColumn.createRange(
              offset + prefixBytes, CellLayout.getSizeOrIndex(values[row]) - prefixBytes);
    }
    TextColumn.writeColumn(array, values, count, output);
  }

  private void writeEncodings(int[] rowOffsets, int first, int count, int columnOffset) {
    RecordPacker packer = RecordPacker.getEmptyPacker();
    for (int row = 0; row < count; row++) {
      packer.addRecord(
          array,
          rowOffsets[first + row] + columnOffset + CellLayout.getDistance(values[row]),
          CellLayout.getSizeOrIndex(values[row]));
    }
    packer.writeRecords(output);
  }

  private void writeUnion(
      List<CellLayout> variants, int[] rowOffsets, int first, int count, int columnOffset) {
    long[] values = this.values;
    int[] ends = new int[variants.size()];
    for (int row = 0; row < count; row++) {
      ends[CellLayout.getSizeOrIndex(values[row])]++;
    }
    for (int variant = 0, start = 0; variant < ends.length; variant++) {
      int rowCount = ends[variant];
      ends[variant] = start;
      start += rowCount;
    }
    int[] variantOffsets = new int[count];
    for (int row = 0; row < count; row++) {
      long pointer = values[row];
      int variant = CellLayout.getSizeOrIndex(pointer);
      variantOffsets[ends[variant]++] =
          rowOffsets[first + row] + columnOffset + CellLayout.getDistance(pointer);
      values[row] = variant;
    }
    NumberColumn.writeColumn(values, count, output);
    for (int variant = 0, start = 0; variant < ends.length; start = ends[variant++]) {
      if (ends[variant] > start) {
        writeTable(variants.get(variant), variantOffsets, start, ends[variant] - start);
      }
    }
  }
}
