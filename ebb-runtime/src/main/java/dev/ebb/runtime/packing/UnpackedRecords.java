package dev.ebb.runtime.packing;

import static dev.ebb.runtime.packing.NumberColumn.checkRange;
import static dev.ebb.runtime.packing.RecordPacker.CHUNK_RECORD_COUNT;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.DecodingException;

/** The records that a {@link RecordPacker} wrote, each after its length. */
public final class UnpackedRecords {
  private final byte[] array;
  private final int[] offsets;

  private UnpackedRecords(int recordCount, int recordBytes) {
    // A length has a second byte from 128 bytes on.
    array = new byte[recordBytes + recordCount + recordBytes / 128 + CellJoiner.SLACK_BYTES];
    offsets = new int[recordCount + 1];
  }

  /** Reads what {@link RecordPacker#writeRecords} wrote, or throws {@link DecodingException}. */
  public static UnpackedRecords readRecords(Decoder input) {
    int recordCount = checkRange(input.readVarLong(), Integer.MAX_VALUE / 4);
    int recordBytes = checkRange(input.readVarLong(), Integer.MAX_VALUE / 4);
    int maxRemaining = Padding.computeMaxRemaining(input, recordCount + recordBytes);
    var records = new UnpackedRecords(recordCount, recordBytes);
    for (int first = 0; first < recordCount; first += CHUNK_RECORD_COUNT) {
      CellJoiner.readChunk(
          input,
          records.array,
          records.offsets,
          first,
          Math.min(recordCount - first, CHUNK_RECORD_COUNT));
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
}
