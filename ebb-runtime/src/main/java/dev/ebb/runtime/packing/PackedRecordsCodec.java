package dev.ebb.runtime.packing;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;

/** Packs a sequence of records in which each follows its length. */
public final class PackedRecordsCodec implements Codec<Bytes> {
  @Override
  public void encode(Bytes records, Encoder encoder) {
    RecordPacker packer = RecordPacker.getEmptyPacker();
    packer.addRecords(records);
    packer.writeRecords(encoder);
  }

  @Override
  public Bytes decode(Decoder decoder) {
    UnpackedRecords records = UnpackedRecords.readRecords(decoder);
    return records.getRecords(0, records.getRecordCount());
  }
}
