package dev.ebb.runtime.packing.compat;

import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Decoder;
import dev.ebb.runtime.packing.UnpackedRecords;
import java.util.function.Consumer;

/** Decodes a batch of parsed records that one of the first three releases has logged. */
public final class EarlierBatches {
  /** Any other header counts the unpacked records that follow, as release 0.1.0 logged them. */
  private static final long PACKED_HEADER = 1L << Integer.SIZE;

  private EarlierBatches() {}

  /** Passes the records that follow {@code header} to {@code consumer}. */
  public static void readBatch(
      long header, Decoder input, Codec<Object> codec, Consumer<Object> consumer) {
    if (header != PACKED_HEADER) {
      for (int index = 0; index < Math.toIntExact(header); index++) {
        consumer.accept(codec.decode(input));
      }
      return;
    }
    UnpackedRecords unpacked = UnpackedRecords.readRecords(input);
    var records = new Decoder(unpacked.getRecords(0, unpacked.getRecordCount()));
    while (records.getRemaining() > 0) {
      records.readLength();
      consumer.accept(codec.decode(records));
    }
  }
}
