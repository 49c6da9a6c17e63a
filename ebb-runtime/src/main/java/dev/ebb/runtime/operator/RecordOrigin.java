package dev.ebb.runtime.operator;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import it.unimi.dsi.fastutil.HashCommon;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Identifies a record on its way to an outside call. It is a hash of the block in which the record
 * first left a task, and of its path since then. So a restored cluster gives it the same one,
 * whichever blocks admit it later. Unlike a {@linkplain RecordPositions position}, no other record
 * has it. Its first bits are that block's time, so the records of a backup precede all later ones.
 */
record RecordOrigin(long high, long low) {
  static final int SIZE_BYTES = 2 * Long.BYTES;

  private static final long INCREMENT = 0x9E3779B97F4A7C15L;

  /** Leaves 44 bits for the time, and 84 for the hash. */
  private static final int TIME_SHIFT = 20;

  private static final long HIGH_HASH_MASK = (1L << TIME_SHIFT) - 1;

  /** Returns the origin of what a task has made in a block, at {@code timeMs}. */
  static RecordOrigin ofBlock(int chain, int shard, long blockNumber, long timeMs) {
    return new RecordOrigin(timeMs << TIME_SHIFT, blockNumber)
        .deriveChild(chain)
        .deriveChild(shard);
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
    long newHigh = high ^ (HashCommon.murmurHash3(mixed + INCREMENT) & HIGH_HASH_MASK);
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
    long timeBits = selectEarlier(other).high & ~HIGH_HASH_MASK;
    return new RecordOrigin(timeBits | ((high + other.high) & HIGH_HASH_MASK), low + other.low);
  }

  /** Returns the one with the earlier time. The hashes decide between equal times. */
  RecordOrigin selectEarlier(@Nullable RecordOrigin other) {
    if (other == null) {
      return this;
    }
    int order =
        high == other.high ? Long.compare(low, other.low) : Long.compareUnsigned(high, other.high);
    return order <= 0 ? this : other;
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
