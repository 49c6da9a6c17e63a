package dev.ebb.runtime.operator;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import it.unimi.dsi.fastutil.HashCommon;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.zip.CRC32C;

/**
 * Identifies a record on its way to an outside call. It is a hash of the block in which the record
 * first left a task, and of its path since then. So a restored cluster gives it the same one,
 * whichever blocks admit it later. Unlike a {@linkplain RecordPositions position}, no other record
 * has it.
 */
record RecordOrigin(long high, long low) {
  static final int SIZE_BYTES = 2 * Long.BYTES;

  private static final long INCREMENT = 0x9E3779B97F4A7C15L;

  /** Returns the origin of what a task has made in a block, at {@code timeMs}. */
  static RecordOrigin ofBlock(int chain, int shard, long blockNumber, long timeMs) {
    return new RecordOrigin(timeMs, blockNumber).deriveChild(chain).deriveChild(shard);
  }

  static RecordOrigin decode(Decoder decoder) {
    var bytes = ByteBuffer.wrap(decoder.readRaw(SIZE_BYTES).toByteArray());
    return new RecordOrigin(bytes.getLong(), bytes.getLong());
  }

  void encode(Encoder encoder) {
    encoder.writeRaw(toByteArray(), 0, SIZE_BYTES);
  }

  RecordOrigin deriveChild(long index) {
    long mixed = low ^ HashCommon.murmurHash3(high + HashCommon.murmurHash3(index + INCREMENT));
    long newHigh = high ^ HashCommon.murmurHash3(mixed + INCREMENT);
    return new RecordOrigin(newHigh, mixed ^ HashCommon.murmurHash3(newHigh));
  }

  /** Like {@link #deriveChild}, with a checksum of a record's {@code encoding}. */
  RecordOrigin deriveFromContent(Encoder encoding) {
    var checksum = new CRC32C();
    checksum.update(encoding.getArray(), 0, encoding.getSize());
    return deriveChild(checksum.getValue());
  }

  /** Returns the origin of a set of records, which does not depend on their order. */
  RecordOrigin mergeWith(RecordOrigin other) {
    return new RecordOrigin(high + other.high, low + other.low);
  }

  Bytes toBytes() {
    return Bytes.wrap(toByteArray());
  }

  String formatHex() {
    return HexFormat.of().formatHex(toByteArray());
  }

  private byte[] toByteArray() {
    return ByteBuffer.allocate(SIZE_BYTES).putLong(high).putLong(low).array();
  }
}
