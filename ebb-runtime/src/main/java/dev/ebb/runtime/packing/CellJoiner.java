package dev.ebb.runtime.packing;

import static dev.ebb.runtime.packing.CellSplitter.MAX_COLUMN_COUNT;
import static dev.ebb.runtime.packing.NumberColumn.checkRange;
import static dev.ebb.runtime.packing.RecordPacker.CHUNK_RECORD_COUNT;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;

/** Reverses a {@link CellSplitter}: it decodes all columns, and then joins each record's cells. */
final class CellJoiner {
  /** What a record's numbers may write before its end is checked. */
  static final int SLACK_BYTES = (MAX_COLUMN_COUNT + 1) * Long.BYTES;

  private static final ColumnKind[] KINDS = ColumnKind.values();
  private static final ThreadLocal<CellJoiner> JOINERS = ThreadLocal.withInitial(CellJoiner::new);

  private final long[] cellCounts = new long[CHUNK_RECORD_COUNT];
  private final long[] tailLengths = new long[CHUNK_RECORD_COUNT];

  /** The bytes of each number, or the range of each text in {@link #texts}. */
  private final long[][] columns = new long[MAX_COLUMN_COUNT][CHUNK_RECORD_COUNT];

  /** The bits of a cell of a fixed width, so that its leading zeros count. */
  private final long[] lengthMasks = new long[MAX_COLUMN_COUNT];

  /** The texts of all columns, each after its length. */
  private Encoder texts = new Encoder();

  private final IntegerColumns.Reader integers = new IntegerColumns.Reader(CHUNK_RECORD_COUNT);
  private int textColumnBits;

  private CellJoiner() {}

  /**
   * Reads {@code count} records from {@code first} on into {@code array}, each after its length,
   * and sets their ends in {@code offsets}. The last {@link #SLACK_BYTES} get no record.
   */
  static void readChunk(Decoder input, byte[] array, int[] offsets, int first, int count) {
    CellJoiner joiner = JOINERS.get();
    joiner.readColumns(input, count, array.length - SLACK_BYTES);
    joiner.joinRecords(input, array, offsets, first, count);
    if (joiner.texts.getArray().length > RecordPacker.MAX_RETAINED_BYTES) {
      joiner.texts = new Encoder();
    }
  }

  private void readColumns(Decoder input, int count, int maxBytes) {
    int columnCount = checkRange(input.readByte(), MAX_COLUMN_COUNT);
    NumberColumn.readColumn(input, cellCounts, count);
    NumberColumn.readColumn(input, tailLengths, count);
    int[] rowCountsByCellCount = new int[columnCount + 1];
    for (int row = 0; row < count; row++) {
      rowCountsByCellCount[checkRange(cellCounts[row], columnCount)]++;
    }
    texts.clear();
    textColumnBits = 0;
    for (int column = 0, rowCount = count; column < columnCount; column++) {
      rowCount -= rowCountsByCellCount[column];
      readColumn(input, column, rowCount, maxBytes);
    }
  }

  private void readColumn(Decoder input, int column, int count, int maxBytes) {
    long[] cells = columns[column];
    ColumnKind kind = KINDS[checkRange(input.readByte(), KINDS.length - 1)];
    lengthMasks[column] = kind == ColumnKind.VARINT ? 0 : -1;
    switch (kind) {
      case WORD -> WordColumn.readColumn(input, cells, count);
      case DECIMAL -> DecimalColumn.readColumn(input, cells, count);
      case TEXT -> {
        TextColumn.readColumn(input, cells, count, texts, maxBytes);
        textColumnBits |= 1 << column;
      }
      case VARINT -> {
        integers.reset();
        integers.readColumn(input, cells, count);
        encodeVarints(cells, count);
      }
    }
  }

  private static void encodeVarints(long[] cells, int count) {
    for (int index = 0; index < count; index++) {
      cells[index] = Words.encodeVarint(cells[index]);
    }
  }

  private void joinRecords(Decoder input, byte[] array, int[] offsets, int first, int count) {
    long[][] columns = this.columns;
    long[] lengthMasks = this.lengthMasks;
    int textColumnBits = this.textColumnBits;
    int maxEndOffset = array.length - SLACK_BYTES;
    int[] nextIndexes = new int[MAX_COLUMN_COUNT];
    for (int row = 0; row < count; row++) {
      int start = offsets[first + row];
      int end = start + 1;
      for (int column = 0, cellCount = (int) cellCounts[row]; column < cellCount; column++) {
        long cell = columns[column][nextIndexes[column]++];
        if (textColumnBits != 0 && (textColumnBits >>> column & 1) != 0) {
          int length = checkRange(TextColumn.getLength(cell), maxEndOffset - end);
          System.arraycopy(texts.getArray(), TextColumn.getOffset(cell), array, end, length);
          end += length;
        } else {
          Words.setWord(array, end, cell);
          end += Words.countBytes(cell | lengthMasks[column]);
        }
      }
      if (tailLengths[row] == 0 && end - start - 1 <= Byte.MAX_VALUE) {
        array[start] = (byte) (end - start - 1);
      } else {
        Bytes tail = input.readRaw(checkRange(tailLengths[row], maxEndOffset - end));
        end = appendTail(array, start, end, tail);
      }
      offsets[first + row + 1] = checkRange(end, maxEndOffset);
    }
  }

  /** Completes the record at {@code start}, whose cells follow one byte, and returns its end. */
  private static int appendTail(byte[] array, int start, int cellsEnd, Bytes tail) {
    int cellBytes = cellsEnd - start - 1;
    long prefix = Words.encodeVarint(cellBytes + tail.length());
    int prefixBytes = Words.countBytes(prefix);
    System.arraycopy(array, start + 1, array, start + prefixBytes, cellBytes);
    for (int index = 0; index < prefixBytes; index++) {
      array[start + index] = (byte) (prefix >>> (Byte.SIZE * index));
    }
    int tailOffset = start + prefixBytes + cellBytes;
    System.arraycopy(tail.array(), tail.offset(), array, tailOffset, tail.length());
    return tailOffset + tail.length();
  }
}
