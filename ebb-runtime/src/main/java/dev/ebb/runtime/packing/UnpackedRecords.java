package dev.ebb.runtime.packing;

import static dev.ebb.runtime.packing.NumberColumn.checkRange;
import static dev.ebb.runtime.packing.RecordPacker.CHUNK_RECORD_COUNT;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.DecodingException;

/** The records that a {@link RecordPacker} wrote, each after its length. */
public final class UnpackedRecords {
  private static final int MAX_CELL_BYTES = RecordPacker.MAX_COLUMN_COUNT * Long.BYTES;

  /** A chunk's cell counts, tail lengths and columns. */
  private static final ThreadLocal<long[][]> BUFFERS =
      ThreadLocal.withInitial(
          () -> new long[RecordPacker.MAX_COLUMN_COUNT + 2][CHUNK_RECORD_COUNT]);

  private final byte[] array;
  private final int[] offsets;
  private final int maxEndOffset;

  private UnpackedRecords(int recordCount, int recordBytes) {
    // A length has a second byte from 128 bytes on.
    maxEndOffset = recordBytes + recordCount + recordBytes / 128;
    array = new byte[maxEndOffset + MAX_CELL_BYTES + Long.BYTES];
    offsets = new int[recordCount + 1];
  }

  /** Reads what {@link RecordPacker#writeRecords} wrote, or throws {@link DecodingException}. */
  public static UnpackedRecords readRecords(Decoder input) {
    int recordCount = checkRange(input.readVarLong(), Integer.MAX_VALUE / 4);
    int recordBytes = checkRange(input.readVarLong(), Integer.MAX_VALUE / 4);
    int maxRemaining = Padding.computeMaxRemaining(input, recordCount + recordBytes);
    var records = new UnpackedRecords(recordCount, recordBytes);
    for (int first = 0; first < recordCount; first += CHUNK_RECORD_COUNT) {
      records.readChunk(input, first, Math.min(recordCount - first, CHUNK_RECORD_COUNT));
    }
    Padding.skipPadding(input, maxRemaining);
    return records;
  }

  public int getRecordCount() {
    return offsets.length - 1;
  }

  /** Returns a view of the records from {@code startIndex} until {@code endIndex}. */
  public Bytes getRecords(int startIndex, int endIndex) {
    return new Bytes(array, offsets[startIndex], offsets[endIndex] - offsets[startIndex]);
  }

  private void readChunk(Decoder input, int first, int count) {
    long[][] columns = BUFFERS.get();
    long[] cellCounts = columns[RecordPacker.MAX_COLUMN_COUNT];
    long[] tailLengths = columns[RecordPacker.MAX_COLUMN_COUNT + 1];
    int columnCount = checkRange(input.readByte(), RecordPacker.MAX_COLUMN_COUNT);
    NumberColumn.readColumn(input, cellCounts, count);
    NumberColumn.readColumn(input, tailLengths, count);
    int[] rowCountsByCellCount = new int[columnCount + 1];
    for (int row = 0; row < count; row++) {
      rowCountsByCellCount[checkRange(cellCounts[row], columnCount)]++;
    }
    // All bits for a word column, so that its cells count as eight bytes.
    long[] lengthMasks = new long[columnCount];
    for (int column = 0, rowCount = count; column < columnCount; column++) {
      rowCount -= rowCountsByCellCount[column];
      if (input.readByte() == RecordPacker.WORD_COLUMN) {
        WordColumn.readColumn(input, columns[column], rowCount);
        lengthMasks[column] = -1;
      } else {
        readVarints(input, columns[column], rowCount);
      }
    }
    int[] nextIndexes = new int[columnCount];
    for (int row = 0; row < count; row++) {
      int start = offsets[first + row];
      int end = start + 1;
      for (int column = 0, cellCount = (int) cellCounts[row]; column < cellCount; column++) {
        long cell = columns[column][nextIndexes[column]++];
        Words.setWord(array, end, cell);
        end += Words.countBytes(cell | lengthMasks[column]);
      }
      if (tailLengths[row] == 0 && end - start - 1 <= Byte.MAX_VALUE) {
        array[start] = (byte) (end - start - 1);
      } else {
        end =
            appendTail(start, end, input.readRaw(checkRange(tailLengths[row], maxEndOffset - end)));
      }
      offsets[first + row + 1] = checkRange(end, maxEndOffset);
    }
  }

  private static void readVarints(Decoder input, long[] cells, int count) {
    NumberColumn.readColumn(input, cells, count);
    for (int index = 0; index < count; index++) {
      cells[index] = Words.encodeVarint(cells[index]);
    }
  }

  /** Completes the record at {@code start}, whose cells follow one byte, and returns its end. */
  private int appendTail(int start, int cellsEnd, Bytes tail) {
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
