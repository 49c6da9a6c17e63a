package dev.ebb.gateway.batch;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.DecodingException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.apache.kafka.common.record.internal.BaseRecords;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.jspecify.annotations.Nullable;

/** The fixed-size header of a version 2 record batch. */
public record BatchHeader(
    int checksum,
    short attributes,
    int lastOffsetDelta,
    long baseTimestampMs,
    long maxTimestampMs,
    long producerId,
    short producerEpoch,
    int baseSequence,
    int recordCount) {
  public static final int SIZE_BYTES = 61;

  private static final int LENGTH_POSITION = 8;
  private static final int LEADER_EPOCH_POSITION = 12;
  private static final int MAGIC_POSITION = 16;
  private static final int ATTRIBUTES_POSITION = 21;
  private static final int COMPRESSION_MASK = 0x07;
  private static final int LOG_APPEND_TIME_FLAG = 0x08;
  private static final int TRANSACTIONAL_AND_CONTROL_FLAGS = 0x30;

  /**
   * Reads the header of {@code batch}.
   *
   * @throws DecodingException unless {@code batch} is exactly one version 2 batch
   */
  static BatchHeader parse(Bytes batch) {
    if (batch.length() < SIZE_BYTES) {
      throw new DecodingException(
          "a batch of " + batch.length() + " bytes is shorter than a version 2 batch header");
    }
    ByteBuffer input = batch.toByteBuffer();
    byte magic = input.get(MAGIC_POSITION);
    if (magic != RecordBatch.MAGIC_VALUE_V2) {
      throw new DecodingException("the batch has magic " + magic + ", expected 2");
    }
    int declaredLength = input.position(LENGTH_POSITION).getInt();
    if (declaredLength != input.remaining()) {
      throw new DecodingException(
          "the batch declares length " + declaredLength + ", but has " + input.remaining());
    }
    input.position(MAGIC_POSITION + 1);
    return new BatchHeader(
        input.getInt(),
        input.getShort(),
        input.getInt(),
        input.getLong(),
        input.getLong(),
        input.getLong(),
        input.getShort(),
        input.getInt(),
        input.getInt());
  }

  /**
   * Returns the size of the first of {@code batches}, or of all if it declares an impossible one.
   */
  static int peekSize(Bytes batches) {
    long declaredSize =
        batches.length() < SIZE_BYTES
            ? 0
            : (long) batches.toByteBuffer().getInt(LENGTH_POSITION) + LEADER_EPOCH_POSITION;
    return declaredSize >= SIZE_BYTES && declaredSize <= batches.length()
        ? (int) declaredSize
        : batches.length();
  }

  /** Turns the batch of a transaction into an ordinary one, whose checksum must be renewed. */
  static void clearTransactionalFlags(ByteBuffer batch) {
    batch.putShort(
        ATTRIBUTES_POSITION,
        (short) (batch.getShort(ATTRIBUTES_POSITION) & ~TRANSACTIONAL_AND_CONTROL_FLAGS));
  }

  /** Returns the record count of a batch that may be malformed, and at least 1. */
  public static int peekRecordCount(@Nullable BaseRecords records) {
    return records instanceof MemoryRecords batch && batch.sizeInBytes() >= SIZE_BYTES
        ? Math.max(1, batch.buffer().slice().getInt(SIZE_BYTES - Integer.BYTES))
        : 1;
  }

  /** Returns the partition leader epoch field of a batch that may be malformed, or -1. */
  public static int peekLeaderEpoch(@Nullable BaseRecords records) {
    return records instanceof MemoryRecords batch && batch.sizeInBytes() >= SIZE_BYTES
        ? batch.buffer().slice().getInt(LEADER_EPOCH_POSITION)
        : -1;
  }

  /** Returns the value that the checksum field of {@code batch} must have. */
  static int computeChecksum(Bytes batch) {
    var crc = new CRC32C();
    crc.update(
        batch.array(), batch.offset() + ATTRIBUTES_POSITION, batch.length() - ATTRIBUTES_POSITION);
    return (int) crc.getValue();
  }

  /** Returns a hash of the records as they were sent, without the header. */
  long computeFingerprint(Bytes batch) {
    var crc = new CRC32C();
    crc.update(batch.array(), batch.offset() + SIZE_BYTES, batch.length() - SIZE_BYTES);
    return (crc.getValue() << Integer.SIZE) + batch.length();
  }

  /**
   * Returns the compression of the records.
   *
   * @throws DecodingException if the attributes name an unknown one
   */
  CompressionType getCompression() {
    try {
      return CompressionType.forId(attributes & COMPRESSION_MASK);
    } catch (IllegalArgumentException _) {
      throw new DecodingException("unknown compression type " + (attributes & COMPRESSION_MASK));
    }
  }

  boolean hasLogAppendTime() {
    return (attributes & LOG_APPEND_TIME_FLAG) != 0;
  }

  boolean isTransactional() {
    return (attributes & TRANSACTIONAL_AND_CONTROL_FLAGS) != 0;
  }
}
