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
 * table:  the {@link IntegerColumns}, then each other column
 * union:  each row's variant, then the table of each variant that has rows
 * </pre>
 */
public final class ColumnPacker {
  /** So many rows stay in the CPU's cache while their columns are read. */
  public static final int MAX_ROW_COUNT = 1024;

  /** Cells take up to this many times the bytes of their varints, which set the padding. */
  static final int EXPANSION_FACTOR = Long.BYTES;

  private static final ThreadLocal<long[]> COLUMNS =
      ThreadLocal.withInitial(() -> new long[MAX_ROW_COUNT]);
  private static final ThreadLocal<IntegerColumns.Writer> INTEGER_WRITERS =
      ThreadLocal.withInitial(() -> new IntegerColumns.Writer(MAX_ROW_COUNT));

  private final long[] values = COLUMNS.get();
  private final IntegerColumns.Writer integers = INTEGER_WRITERS.get();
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

  static boolean isInteger(CellLayout.Column column) {
    return switch (column.kind()) {
      case SIGNED, UNSIGNED, BYTE, FLOAT -> true;
      case DOUBLE, WORD, TEXT, ENCODED, UNION -> false;
    };
  }

  private void writeTable(CellLayout layout, int[] rowOffsets, int first, int count) {
    integers.reset();
    for (int index = 0; index < layout.getColumnCount(); index++) {
      if (isInteger(layout.getColumn(index))) {
        gatherCells(rowOffsets, first, count, Long.BYTES * index);
        integers.addColumn(values, count, output);
      }
    }
    integers.finishColumns(count, output);
    for (int index = 0; index < layout.getColumnCount(); index++) {
      CellLayout.Column column = layout.getColumn(index);
      if (isInteger(column)) {
        continue;
      }
      int columnOffset = Long.BYTES * index;
      gatherCells(rowOffsets, first, count, columnOffset);
      switch (column.kind()) {
        case DOUBLE -> DecimalColumn.writeColumn(values, count, output);
        case TEXT -> writeTexts(rowOffsets, first, count, columnOffset);
        case ENCODED -> writeEncodings(rowOffsets, first, count, columnOffset);
        case UNION -> writeUnion(column.variants(), rowOffsets, first, count, columnOffset);
        default -> WordColumn.writeColumn(values, count, output);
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
      values[row] >>>= Integer.SIZE; // Leaves the variant.
    }
    for (int row = 0, runEnd; row < count; row = runEnd) {
      runEnd = findRunEnd(values, row, count);
      int variant = (int) values[row];
      ends[variant] += variants.get(variant).getColumnCount() == 0 ? 0 : runEnd - row;
    }
    int totalCount = 0;
    for (int variant = 0; variant < ends.length; variant++) {
      int rowCount = ends[variant];
      ends[variant] = totalCount;
      totalCount += rowCount;
    }
    int[] variantOffsets = new int[totalCount];
    for (int row = 0, runEnd; row < count; row = runEnd) {
      runEnd = findRunEnd(values, row, count);
      int variant = (int) values[row];
      if (variants.get(variant).getColumnCount() > 0) {
        followPointers(
            rowOffsets, first + row, runEnd - row, columnOffset, variantOffsets, ends[variant]);
        ends[variant] += runEnd - row;
      }
    }
    NumberColumn.writeColumn(values, count, output);
    for (int variant = 0, start = 0; variant < ends.length; start = ends[variant++]) {
      if (ends[variant] > start) {
        writeTable(variants.get(variant), variantOffsets, start, ends[variant] - start);
      }
    }
  }

  private void followPointers(
      int[] rowOffsets, int first, int count, int columnOffset, int[] targets, int firstTarget) {
    for (int row = 0; row < count; row++) {
      int offset = rowOffsets[first + row] + columnOffset;
      targets[firstTarget + row] = offset + CellLayout.getDistance(Words.getWord(array, offset));
    }
  }

  /**
   * Returns the end of the values from {@code start} on that are equal. Most unions have long runs.
   */
  static int findRunEnd(long[] values, int start, int count) {
    long value = values[start];
    for (int index = start + 1; index < count; index++) {
      if (values[index] != value) {
        return index;
      }
    }
    return count;
  }
}
