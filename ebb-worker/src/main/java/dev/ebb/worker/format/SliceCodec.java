package dev.ebb.worker.format;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.io.Network;
import dev.ebb.runtime.handoff.HandoffRun;
import dev.ebb.runtime.packing.DeltaColumn;
import dev.ebb.runtime.packing.NumberColumn;
import dev.ebb.runtime.packing.Padding;
import dev.ebb.runtime.packing.RecordPacker;
import dev.ebb.runtime.packing.UnpackedRecords;
import java.util.ArrayList;
import java.util.List;

/**
 * Encodes the slices of a frame or a block: their count, a column for each field of their headers,
 * the entries of their payloads packed together, and the payloads that start with a {@link
 * HandoffRun}, which are packed already. A slice may hold a single record, so a field is only its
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
  private static final int RECORD_COUNT = 7;

  /** The size of a payload that is copied as it is, or else 0. */
  private static final int COPIED_BYTES = 8;

  /** The entries of a payload that is packed, less its records. */
  private static final int ENTRY_SURPLUS = 9;

  private static final int FIELD_COUNT = 10;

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
    var copiedPayloads = new ArrayList<Bytes>();
    RecordPacker packer = RecordPacker.getEmptyPacker();
    for (int index = 0; index < count; index++) {
      Input.Slice slice = slices.get(index);
      fields[SOURCE_CHAIN][index] = slice.source().chain();
      fields[SOURCE_SHARD][index] = slice.source().shard();
      fields[TARGET_CHAIN][index] = slice.target().chain();
      fields[TARGET_SHARD][index] = slice.target().shard();
      fields[SEQUENCE][index] = slice.sequence();
      fields[VERSION][index] = slice.version();
      fields[ORIGIN_TIME][index] = slice.originTimeMs() - baseTimeMs;
      fields[RECORD_COUNT][index] = slice.recordCount();
      if (HandoffRun.startsWithRun(slice.payload())) {
        fields[COPIED_BYTES][index] = slice.payload().length();
        copiedPayloads.add(slice.payload());
      } else {
        long entryCount = packer.addRecords(slice.payload());
        fields[ENTRY_SURPLUS][index] = entryCount - slice.recordCount();
      }
    }
    for (long[] column : fields) {
      DeltaColumn.writeColumn(column, count, encoder);
    }
    packer.writeRecords(encoder);
    for (Bytes payload : copiedPayloads) {
      encoder.writeRaw(payload.array(), payload.offset(), payload.length());
    }
    Padding.writePadding(encoder, minEndOffset);
  }

  /**
   * Reads what {@link #encodeSlices} wrote. The payloads are views of the input, or of one new
   * array.
   */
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
    var slices = new ArrayList<Input.Slice>(count);
    for (int index = 0, start = 0; index < count; index++) {
      int recordCount = NumberColumn.checkRange(fields[RECORD_COUNT][index], Integer.MAX_VALUE);
      Bytes payload;
      if (fields[COPIED_BYTES][index] != 0) {
        payload =
            decoder.readRaw(
                NumberColumn.checkRange(fields[COPIED_BYTES][index], decoder.getRemaining()));
      } else {
        int entryCount =
            NumberColumn.checkRange(
                recordCount + fields[ENTRY_SURPLUS][index], records.getRecordCount() - start);
        payload = records.getRecords(start, start + entryCount);
        start += entryCount;
      }
      slices.add(
          new Input.Slice(
              new TaskId((int) fields[SOURCE_CHAIN][index], (int) fields[SOURCE_SHARD][index]),
              new TaskId((int) fields[TARGET_CHAIN][index], (int) fields[TARGET_SHARD][index]),
              fields[SEQUENCE][index],
              (int) fields[VERSION][index],
              recordCount,
              baseTimeMs + fields[ORIGIN_TIME][index],
              payload));
    }
    Padding.skipPadding(decoder, maxRemaining);
    return slices;
  }
}
