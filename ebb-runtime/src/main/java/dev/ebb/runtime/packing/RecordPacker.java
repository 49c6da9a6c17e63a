package dev.ebb.runtime.packing;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import java.util.Arrays;

/**
 * Compresses encoded records, in whose numbers zstd finds few repeats. A {@link CellSplitter}
 * divides them into varints, 8-byte words and texts, and packs those by column. It needs no schema,
 * and {@link UnpackedRecords} restores any bytes exactly. See {@code
 * journal/decisions/packing-records.md}.
 *
 * <pre>
 * packed: record count, total record bytes, chunks, padding
 * chunk:  the column count; each record's cell count, and the length of its tail;
 *         each column's kind and cells; the tails
 * </pre>
 */
public final class RecordPacker {
  static final int CHUNK_RECORD_COUNT = 4096;
  static final int MAX_RETAINED_BYTES = 2 << 20;

  private static final ThreadLocal<RecordPacker> PACKERS =
      ThreadLocal.withInitial(RecordPacker::new);

  private final Encoder records = new Encoder();
  private final Encoder columns = new Encoder();
  private final CellSplitter splitter = new CellSplitter();
  private final long[] tailLengths = new long[CHUNK_RECORD_COUNT];
  private int[] starts = new int[CHUNK_RECORD_COUNT];
  private int[] ends = new int[CHUNK_RECORD_COUNT];
  private int recordCount;
  private int recordBytes;

  private RecordPacker() {}

  /** Returns the calling thread's packer, without records. Sharing it keeps it in the CPU cache. */
  public static RecordPacker getEmptyPacker() {
    RecordPacker packer = PACKERS.get();
    packer.records.clear();
    packer.recordCount = 0;
    packer.recordBytes = 0;
    return packer;
  }

  void addRecord(byte[] array, int offset, int length) {
    records.writeRaw(array, offset, length);
    addRange(records.getSize() - length, records.getSize());
  }

  /** Adds the records in {@code sequence}, where each follows its length, and counts them. */
  public int addRecords(Bytes sequence) {
    int previousCount = recordCount;
    records.writeRaw(sequence.array(), sequence.offset(), sequence.length());
    for (var decoder = new Decoder(sequence); decoder.getRemaining() > 0; ) {
      int length = decoder.readLength();
      int start = records.getSize() - decoder.getRemaining();
      decoder.advance(length);
      addRange(start, start + length);
    }
    return recordCount - previousCount;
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
      starts = Arrays.copyOf(starts, 2 * recordCount);
      ends = Arrays.copyOf(ends, 2 * recordCount);
    }
    starts[recordCount] = start;
    ends[recordCount++] = end;
    recordBytes += end - start;
  }

  private void writeChunk(int first, int count, Encoder output) {
    byte[] array = records.getArray();
    columns.clear();
    output.writeByte(splitter.writeColumns(array, starts, ends, first, count, columns));
    for (int row = 0; row < count; row++) {
      int tailLength = ends[first + row] - splitter.tailOffsets[row];
      tailLengths[row] = tailLength;
      if (tailLength > 0) {
        columns.writeRaw(array, splitter.tailOffsets[row], tailLength);
      }
    }
    NumberColumn.writeColumn(splitter.cellCounts, count, output);
    NumberColumn.writeColumn(tailLengths, count, output);
    output.writeRaw(columns.getArray(), 0, columns.getSize());
  }
}
