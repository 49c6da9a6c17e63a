package dev.ebb.runtime.packing;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import java.util.Arrays;

/**
 * Compresses encoded records that are mostly numbers, in which zstd finds few repeats. It splits
 * them into cells, each a varint or an 8-byte word, and packs the cells by column. It needs no
 * schema, and {@link UnpackedRecords} restores any bytes exactly. See {@code
 * journal/decisions/what-is-logged.md}.
 *
 * <pre>
 * packed: record count, total record bytes, chunks, padding
 * chunk:  the column count; each record's cell count, and the length of its tail;
 *         each column's kind and cells; the tails
 * </pre>
 */
public final class RecordPacker {
  static final int CHUNK_RECORD_COUNT = 4096;
  static final int MAX_COLUMN_COUNT = 32;
  static final int VARINT_COLUMN = 0;
  static final int WORD_COLUMN = 1;

  /** Longer records are usually text, which stays whole for a general-purpose compressor. */
  private static final int MAX_SPLIT_RECORD_BYTES = 96;

  private static final int SAMPLE_COUNT = 32;
  private static final int MAX_RETAINED_BYTES = 2 << 20;
  private static final ThreadLocal<RecordPacker> PACKERS =
      ThreadLocal.withInitial(RecordPacker::new);

  private final Encoder records = new Encoder();
  private final Encoder columns = new Encoder();
  private int recordCount;
  private int recordBytes;

  /** Where the rest of each record starts, after the cells that have been taken from it. */
  private int[] cursors = new int[CHUNK_RECORD_COUNT];

  private int[] ends = new int[CHUNK_RECORD_COUNT];

  /** The records of the chunk that may have a cell in the next column. */
  private final int[] rows = new int[CHUNK_RECORD_COUNT];

  private final long[] cellCounts = new long[CHUNK_RECORD_COUNT];
  private final long[] values = new long[CHUNK_RECORD_COUNT];

  private RecordPacker() {}

  /** Returns the calling thread's packer, without records. Sharing it keeps it in the CPU cache. */
  public static RecordPacker getEmptyPacker() {
    RecordPacker packer = PACKERS.get();
    packer.records.clear();
    packer.recordCount = 0;
    packer.recordBytes = 0;
    return packer;
  }

  public int getRecordCount() {
    return recordCount;
  }

  public <T> void addRecord(Codec<T> codec, T record) {
    int start = records.getSize();
    codec.encode(record, records);
    addRange(start, records.getSize());
  }

  /** Adds the records in {@code sequence}, where each follows its length. */
  public void addRecords(Bytes sequence) {
    records.writeRaw(sequence.array(), sequence.offset(), sequence.length());
    for (var decoder = new Decoder(sequence); decoder.getRemaining() > 0; ) {
      int length = decoder.readBytes().length();
      int end = records.getSize() - decoder.getRemaining();
      addRange(end - length, end);
    }
  }

  /** Appends the packed form of the added records. The packer must not be used afterwards. */
  public void writeRecords(Encoder output) {
    records.extend(Long.BYTES); // The last cell is read as a whole word.
    output.writeVarLong(recordCount);
    output.writeVarLong(recordBytes);
    int minEndOffset = Padding.computeMinEndOffset(output, recordCount + recordBytes);
    for (int first = 0; first < recordCount; first += CHUNK_RECORD_COUNT) {
      writeChunk(first, Math.min(recordCount - first, CHUNK_RECORD_COUNT), output);
    }
    Padding.writePadding(output, minEndOffset);
    if (records.getArray().length + (long) Long.BYTES * ends.length > MAX_RETAINED_BYTES) {
      PACKERS.remove();
    }
  }

  private void addRange(int start, int end) {
    if (recordCount == ends.length) {
      cursors = Arrays.copyOf(cursors, 2 * recordCount);
      ends = Arrays.copyOf(ends, 2 * recordCount);
    }
    cursors[recordCount] = start;
    ends[recordCount++] = end;
    recordBytes += end - start;
  }

  private void writeChunk(int first, int count, Encoder output) {
    output.writeByte(packColumns(first, count));
    NumberColumn.writeColumn(cellCounts, count, output);
    for (int index = 0; index < count; index++) {
      values[index] = (long) ends[first + index] - cursors[first + index];
    }
    NumberColumn.writeColumn(values, count, output);
    output.writeRaw(columns.getArray(), 0, columns.getSize());
    for (int row = first; row < first + count; row++) {
      if (cursors[row] < ends[row]) {
        output.writeRaw(records.getArray(), cursors[row], ends[row] - cursors[row]);
      }
    }
  }

  /** Fills {@link #columns} and {@link #cellCounts}, and returns the column count. */
  private int packColumns(int first, int count) {
    int rowCount = 0;
    for (int row = first; row < first + count; row++) {
      rows[rowCount] = row;
      rowCount += ends[row] - cursors[row] <= MAX_SPLIT_RECORD_BYTES ? 1 : 0;
    }
    Arrays.fill(cellCounts, 0, count, 0);
    columns.clear();
    int columnCount = 0;
    for (;
        rowCount >= NumberColumn.MIN_PACKED_COUNT && columnCount < MAX_COLUMN_COUNT;
        columnCount++) {
      if (isWordColumn(rowCount)) {
        rowCount = takeWords(first, rowCount, columnCount);
        columns.writeByte(WORD_COLUMN);
        WordColumn.writeColumn(values, rowCount, columns);
      } else {
        rowCount = takeVarints(first, rowCount, columnCount);
        columns.writeByte(VARINT_COLUMN);
        NumberColumn.writeColumn(values, rowCount, columns);
      }
    }
    for (int index = 0; index < rowCount; index++) {
      cellCounts[rows[index] - first] = columnCount;
    }
    return columnCount;
  }

  /**
   * Guesses the kind of the next column. After a real varint, the records' remaining lengths are at
   * least as alike as before it. Random bytes that are read as a varint make them differ.
   */
  private boolean isWordColumn(int rowCount) {
    int sampleCount = Math.min(rowCount, SAMPLE_COUNT);
    int overlongCount = 0;
    int lostMatchCount = 0;
    int previousBefore = 0;
    int previousAfter = 0;
    for (int index = 0; index < sampleCount; index++) {
      int row = rows[index * (rowCount / sampleCount)];
      int cursor = cursors[row];
      int before = ends[row] - cursor;
      if (before >= Long.BYTES) {
        int length = Words.getVarintLength(Words.getWord(records.getArray(), cursor));
        overlongCount += length > Long.BYTES ? 1 : 0;
        lostMatchCount +=
            Boolean.compare(before == previousBefore, before - length == previousAfter);
        previousBefore = before;
        previousAfter = before - length;
      }
    }
    return 4 * Math.max(overlongCount, lostMatchCount) > sampleCount;
  }

  /** Moves a cell of each row that has one to {@link #values}, and returns their count. */
  private int takeVarints(int first, int rowCount, int column) {
    byte[] array = records.getArray();
    int[] rows = this.rows;
    int[] cursors = this.cursors;
    int[] ends = this.ends;
    long[] values = this.values;
    int count = 0;
    for (int index = 0; index < rowCount; index++) {
      int row = rows[index];
      int cursor = cursors[row];
      long word = Words.getWord(array, cursor);
      long varint = Words.isolateVarint(word);
      int length = Words.getVarintLength(word);
      // Only the shortest form of a number can be restored.
      if (length == Words.countBytes(varint) && length <= ends[row] - cursor) {
        cursors[row] = cursor + length;
        values[count] = varint;
        rows[count++] = row;
      } else {
        cellCounts[row - first] = column;
      }
    }
    for (int index = 0; index < count; index++) {
      values[index] = Words.decodeVarint(values[index]);
    }
    return count;
  }

  /** Like {@link #takeVarints}. */
  private int takeWords(int first, int rowCount, int column) {
    int count = 0;
    for (int index = 0; index < rowCount; index++) {
      int row = rows[index];
      if (Long.BYTES <= ends[row] - cursors[row]) {
        values[count] = Words.getWord(records.getArray(), cursors[row]);
        cursors[row] += Long.BYTES;
        rows[count++] = row;
      } else {
        cellCounts[row - first] = column;
      }
    }
    return count;
  }
}
