package dev.ebb.worker.format;

import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.io.Network;
import dev.ebb.runtime.packing.DeltaColumn;
import dev.ebb.runtime.packing.NumberColumn;
import dev.ebb.runtime.packing.Padding;
import dev.ebb.runtime.packing.RecordPacker;
import dev.ebb.runtime.packing.UnpackedRecords;
import java.util.ArrayList;
import java.util.List;

/**
 * Encodes the slices of a frame or a block: their count, a column for each field of their headers,
 * and all their records packed together. A slice may hold a single record, so a field is only its
 * difference from the previous slice's.
 */
public final class SliceCodec {
  private static final int SOURCE_CHAIN = 0;
  private static final int SOURCE_SHARD = 1;
  private static final int TARGET_CHAIN = 2;
  private static final int TARGET_SHARD = 3;
  private static final int SEQUENCE = 4;
  private static final int VERSION = 5;
  private static final int ORIGIN_TIME = 6;
  private static final int END_RECORD_INDEX = 7;
  private static final int FIELD_COUNT = 8;

  private SliceCodec() {}

  /** Appends {@code slices}. Their origin times are short if they are near {@code baseTimeMs}. */
  public static void encodeSlices(List<Input.Slice> slices, long baseTimeMs, Encoder encoder) {
    int count = slices.size();
    encoder.writeSignedVarLong(count); // An even first byte, as Compression requires.
    if (count == 0) {
      return;
    }
    int minEndOffset = Padding.computeMinEndOffset(encoder, count);
    long[][] fields = new long[FIELD_COUNT][count];
    RecordPacker packer = RecordPacker.getEmptyPacker();
    for (int index = 0; index < count; index++) {
      Input.Slice slice = slices.get(index);
      packer.addRecords(slice.payload());
      fields[SOURCE_CHAIN][index] = slice.source().chain();
      fields[SOURCE_SHARD][index] = slice.source().shard();
      fields[TARGET_CHAIN][index] = slice.target().chain();
      fields[TARGET_SHARD][index] = slice.target().shard();
      fields[SEQUENCE][index] = slice.sequence();
      fields[VERSION][index] = slice.version();
      fields[ORIGIN_TIME][index] = slice.originTimeMs() - baseTimeMs;
      fields[END_RECORD_INDEX][index] = packer.getRecordCount();
    }
    for (long[] column : fields) {
      DeltaColumn.writeColumn(column, count, encoder);
    }
    packer.writeRecords(encoder);
    Padding.writePadding(encoder, minEndOffset);
  }

  /** Reads what {@link #encodeSlices} wrote. The payloads share one new array. */
  public static List<Input.Slice> decodeSlices(Decoder decoder, long baseTimeMs) {
    int count = NumberColumn.checkRange(decoder.readSignedVarLong(), Network.MAX_MESSAGE_ELEMENTS);
    if (count == 0) {
      return List.of();
    }
    int maxRemaining = Padding.computeMaxRemaining(decoder, count);
    long[][] fields = new long[FIELD_COUNT][count];
    for (long[] column : fields) {
      DeltaColumn.readColumn(decoder, column, count);
    }
    UnpackedRecords records = UnpackedRecords.readRecords(decoder);
    Padding.skipPadding(decoder, maxRemaining);
    var slices = new ArrayList<Input.Slice>(count);
    for (int index = 0, start = 0; index < count; index++) {
      int recordCount =
          NumberColumn.checkRange(
              fields[END_RECORD_INDEX][index] - start, records.getRecordCount() - start);
      slices.add(
          new Input.Slice(
              new TaskId((int) fields[SOURCE_CHAIN][index], (int) fields[SOURCE_SHARD][index]),
              new TaskId((int) fields[TARGET_CHAIN][index], (int) fields[TARGET_SHARD][index]),
              fields[SEQUENCE][index],
              (int) fields[VERSION][index],
              recordCount,
              baseTimeMs + fields[ORIGIN_TIME][index],
              records.getRecords(start, start + recordCount)));
      start += recordCount;
    }
    return slices;
  }
}
