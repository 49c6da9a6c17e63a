package dev.ebb.runtime.packing;

import static dev.ebb.runtime.packing.RecordPacker.CHUNK_RECORD_COUNT;

import dev.ebb.api.codec.Encoder;
import org.jspecify.annotations.Nullable;

/**
 * Takes cells from the start of a chunk's records, one column at a time. It guesses a column's kind
 * from a sample. A wrong kind costs only space, since a record that has no such cell keeps its
 * remaining bytes as its tail.
 *
 * <p>The arrays of the <em>active</em> records, which may have further cells, are dense, so that
 * the loop over a column has no indirection and no branch.
 */
final class CellSplitter {
  static final int MAX_COLUMN_COUNT = 32;

  /** A longer rest is usually binary content, which stays whole for a general compressor. */
  private static final int MAX_NUMERIC_BYTES = 96;

  /** The numbers that a long record may have before each text. */
  private static final int MAX_LEADING_NUMBER_COUNT = 8;

  /** What may follow a record's last array, such as the rest of a message. */
  private static final int MAX_TRAILING_BYTES = 16;

  private static final int SAMPLE_COUNT = 16;

  /** Shorter text cannot be told from small numbers, and packs as well as they do. */
  private static final int MIN_TEXT_BYTES = 3;

  /** By record. */
  final long[] cellCounts = new long[CHUNK_RECORD_COUNT];

  final int[] tailOffsets = new int[CHUNK_RECORD_COUNT];

  // By active record.
  private final int[] rows = new int[CHUNK_RECORD_COUNT];
  private final int[] ends = new int[CHUNK_RECORD_COUNT];
  private final long[] cells = new long[CHUNK_RECORD_COUNT];
  private int[] cursors = new int[CHUNK_RECORD_COUNT];

  /** The cursors after the current column, or negative for a record without a cell in it. */
  private int[] nextCursors = new int[CHUNK_RECORD_COUNT];

  private final IntegerColumns.Writer integers = new IntegerColumns.Writer(CHUNK_RECORD_COUNT);
  private int activeCount;
  private int columnCount;

  /**
   * Appends the columns of {@code count} records from {@code first} on, and returns their number.
   * Eight bytes of {@code array} must follow the last record.
   */
  int writeColumns(
      byte[] array, int[] recordStarts, int[] recordEnds, int first, int count, Encoder output) {
    System.arraycopy(recordStarts, first, cursors, 0, count);
    System.arraycopy(recordEnds, first, ends, 0, count);
    for (int row = 0; row < count; row++) {
      rows[row] = row;
    }
    activeCount = count;
    columnCount = 0;
    int numberCount = 0;
    while (activeCount >= NumberColumn.MIN_PACKED_COUNT && columnCount < MAX_COLUMN_COUNT) {
      ColumnKind kind = inferKind(array);
      if (kind == null) {
        retainRecords(MAX_NUMERIC_BYTES);
        continue;
      }
      writeColumn(array, kind, output);
      numberCount = kind == ColumnKind.TEXT ? 0 : numberCount + 1;
      if (numberCount == MAX_LEADING_NUMBER_COUNT) {
        retainRecords(MAX_NUMERIC_BYTES);
      }
    }
    retainRecords(0);
    return columnCount;
  }

  @SuppressWarnings("EnumOrdinal")
  private void writeColumn(byte[] array, ColumnKind kind, Encoder output) {
    boolean isComplete =
        switch (kind) {
          case VARINT -> tryTakeBytes(array) || takeVarints(array);
          case TEXT -> takeTexts(array);
          case WORD, DECIMAL -> takeWords(array);
        };
    if (!isComplete) {
      removeRecordsWithoutCell();
    }
    int[] previousCursors = cursors;
    cursors = nextCursors;
    nextCursors = previousCursors;
    columnCount++;
    output.writeByte(kind.ordinal());
    switch (kind) {
      case WORD -> WordColumn.writeColumn(cells, activeCount, output);
      case DECIMAL -> DecimalColumn.writeColumn(cells, activeCount, output);
      case TEXT -> TextColumn.writeColumn(array, cells, activeCount, output);
      case VARINT -> {
        integers.reset();
        integers.addColumn(cells, activeCount, output);
        integers.finishColumns(activeCount, output);
      }
    }
  }

  /**
   * Returns null if most records have no further cell. After a real varint, the records' remaining
   * lengths are at least as alike as before it. Random bytes that are read as a varint make them
   * differ.
   */
  private @Nullable ColumnKind inferKind(byte[] array) {
    int sampleCount = Math.min(activeCount, SAMPLE_COUNT);
    int stride = activeCount / sampleCount;
    int endedCount = 0;
    int textCount = 0;
    int decimalCount = 0;
    int overlongCount = 0;
    int lostMatchCount = 0;
    int previousBefore = 0;
    int previousAfter = 0;
    for (int index = 0; index < sampleCount * stride; index += stride) {
      int cursor = cursors[index];
      int before = ends[index] - cursor;
      if (startsText(array, cursor, ends[index])) {
        textCount++;
      } else if (before == 0 || startsFinalArray(array, cursor, before)) {
        endedCount++;
      }
      if (before >= Long.BYTES) {
        long word = Words.getWord(array, cursor);
        decimalCount += DecimalColumn.countPlaces(word) == DecimalColumn.NOT_DECIMAL ? 0 : 1;
        int length = Words.getVarintLength(word);
        overlongCount += length > Long.BYTES ? 1 : 0;
        lostMatchCount +=
            Boolean.compare(before == previousBefore, before - length == previousAfter);
        previousBefore = before;
        previousAfter = before - length;
      }
    }
    if (2 * endedCount > sampleCount) {
      return null;
    }
    if (2 * textCount >= sampleCount) {
      return ColumnKind.TEXT;
    }
    if (2 * decimalCount > sampleCount) {
      return ColumnKind.DECIMAL;
    }
    return 4 * Math.max(overlongCount, lostMatchCount) > sampleCount
        ? ColumnKind.WORD
        : ColumnKind.VARINT;
  }

  /** Returns whether a length follows that covers nearly all of a long rest. */
  private static boolean startsFinalArray(byte[] array, int cursor, int remainingBytes) {
    long length = Words.decodeVarint(Words.isolateVarint(Words.getWord(array, cursor)));
    return remainingBytes > MAX_NUMERIC_BYTES
        && length < remainingBytes
        && length >= remainingBytes - MAX_TRAILING_BYTES;
  }

  private static boolean startsText(byte[] array, int cursor, int end) {
    long range = findText(array, cursor, end);
    int length = TextColumn.getLength(range);
    return length >= MIN_TEXT_BYTES
        && Words.isPrintable(
            Words.getWord(array, TextColumn.getOffset(range)), Math.min(length, Long.BYTES));
  }

  /** Returns the range of the bytes whose length is at {@code cursor}, if they can be a text. */
  private static long findText(byte[] array, int cursor, int end) {
    long word = Words.getWord(array, cursor);
    long varint = Words.isolateVarint(word);
    int offset = cursor + Words.getVarintLength(word);
    long length = Words.decodeVarint(varint);
    return offset - cursor == Words.countBytes(varint)
            && length <= end - offset
            && (length == 0 || Byte.toUnsignedInt(array[offset]) >= ' ')
        ? TextColumn.createRange(offset, (int) length)
        : TextColumn.ABSENT;
  }

  /** Fills {@link #cells} and {@link #nextCursors}, and returns whether all records have a cell. */
  private boolean takeVarints(byte[] array) {
    int[] cursors = this.cursors;
    int[] nextCursors = this.nextCursors;
    int[] ends = this.ends;
    long[] cells = this.cells;
    int allFailures = 0;
    for (int index = 0, count = activeCount; index < count; index++) {
      int cursor = cursors[index];
      long word = Words.getWord(array, cursor);
      long varint = Words.isolateVarint(word);
      int length = Words.getVarintLength(word);
      // Only the shortest form of a number can be restored.
      int failure = (Words.countBytes(varint) - length) | (ends[index] - cursor - length);
      cells[index] = Words.decodeVarint(varint);
      nextCursors[index] = (cursor + length) | (failure & Integer.MIN_VALUE);
      allFailures |= failure;
    }
    return allFailures >= 0;
  }

  /** Like {@link #takeVarints}, but gives up at the first record without a varint of one byte. */
  private boolean tryTakeBytes(byte[] array) {
    int[] cursors = this.cursors;
    int[] nextCursors = this.nextCursors;
    int[] ends = this.ends;
    long[] cells = this.cells;
    for (int index = 0, count = activeCount; index < count; index++) {
      int cursor = cursors[index];
      byte cell = array[cursor];
      if (cell < 0 || cursor == ends[index]) {
        return false;
      }
      cells[index] = cell;
      nextCursors[index] = cursor + 1;
    }
    return true;
  }

  /** Like {@link #takeVarints}. */
  private boolean takeWords(byte[] array) {
    int[] cursors = this.cursors;
    int[] nextCursors = this.nextCursors;
    int[] ends = this.ends;
    long[] cells = this.cells;
    int allFailures = 0;
    for (int index = 0, count = activeCount; index < count; index++) {
      int cursor = cursors[index];
      int failure = ends[index] - cursor - Long.BYTES;
      cells[index] = Words.getWord(array, cursor);
      nextCursors[index] = (cursor + Long.BYTES) | (failure & Integer.MIN_VALUE);
      allFailures |= failure;
    }
    return allFailures >= 0;
  }

  /** A record without a text, as after a null's flag, stays aligned with the next column. */
  private boolean takeTexts(byte[] array) {
    for (int index = 0; index < activeCount; index++) {
      long range = findText(array, cursors[index], ends[index]);
      cells[index] = range;
      nextCursors[index] =
          range == TextColumn.ABSENT
              ? cursors[index]
              : TextColumn.getOffset(range) + TextColumn.getLength(range);
    }
    return true;
  }

  private void removeRecordsWithoutCell() {
    int count = 0;
    for (int index = 0; index < activeCount; index++) {
      if (nextCursors[index] < 0) {
        finishRecord(index);
      } else {
        rows[count] = rows[index];
        ends[count] = ends[index];
        cells[count] = cells[index];
        nextCursors[count++] = nextCursors[index];
      }
    }
    activeCount = count;
  }

  /** Keeps the records active that have from 1 to {@code maxRemainingBytes} left. */
  private void retainRecords(int maxRemainingBytes) {
    int count = 0;
    for (int index = 0; index < activeCount; index++) {
      int remainingBytes = ends[index] - cursors[index];
      if (remainingBytes == 0 || remainingBytes > maxRemainingBytes) {
        finishRecord(index);
      } else {
        rows[count] = rows[index];
        ends[count] = ends[index];
        cursors[count++] = cursors[index];
      }
    }
    activeCount = count;
  }

  private void finishRecord(int index) {
    cellCounts[rows[index]] = columnCount;
    tailOffsets[rows[index]] = cursors[index];
  }
}
