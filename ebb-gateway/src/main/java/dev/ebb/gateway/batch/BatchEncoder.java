package dev.ebb.gateway.batch;

import dev.ebb.api.Message;
import dev.ebb.api.codec.Bytes;
import java.nio.ByteBuffer;
import java.util.List;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.internals.ByteUtils;
import org.jspecify.annotations.Nullable;

/** Encodes records as an uncompressed version 2 batch. */
public final class BatchEncoder {
  /** The longest varints of length, time, offset, key, value and header count, and attributes. */
  private static final int MAX_RECORD_OVERHEAD_BYTES = 36;

  private static final int MAX_HEADER_OVERHEAD_BYTES = 10;
  private static final int MAX_UTF8_BYTES_PER_CHAR = 3;

  private BatchEncoder() {}

  /** Returns an upper bound on the bytes that {@code message} adds to a batch. */
  public static int estimateSize(Message message) {
    int size = MAX_RECORD_OVERHEAD_BYTES + getLength(message.key()) + getLength(message.value());
    for (Message.Header header : message.headers()) {
      size += MAX_HEADER_OVERHEAD_BYTES + getLength(header.value());
      size += MAX_UTF8_BYTES_PER_CHAR * header.name().length();
    }
    return size;
  }

  /**
   * The batch has no leader epoch. Offsets are never truncated, so consumers have nothing to
   * validate after a leader change, and skip that round trip. Clients reject every negative
   * timestamp but {@link RecordBatch#NO_TIMESTAMP}.
   */
  public static MemoryRecords encodeBatch(
      long baseOffset, List<Message> messages, int estimatedSize) {
    return encodeBatch(baseOffset, messages, estimatedSize, RecordBatch.NO_TIMESTAMP);
  }

  private static MemoryRecords encodeBatch(
      long baseOffset, List<Message> messages, int estimatedSize, long minTimestampMs) {
    if (messages.isEmpty()) {
      return MemoryRecords.EMPTY;
    }
    ByteBuffer batch = ByteBuffer.allocate(estimatedSize).position(BatchHeader.SIZE_BYTES);
    long baseTimestampMs = Math.max(messages.getFirst().timestampMs(), RecordBatch.NO_TIMESTAMP);
    long maxTimestampMs = baseTimestampMs;
    int offsetDelta = 0;
    for (Message message : messages) {
      long timestampMs = Math.max(message.timestampMs(), minTimestampMs);
      maxTimestampMs = Math.max(maxTimestampMs, timestampMs);
      writeRecord(message, timestampMs - baseTimestampMs, offsetDelta++, batch);
    }
    DefaultRecordBatch.writeHeader(
        batch.flip().duplicate(),
        baseOffset,
        messages.size() - 1,
        batch.remaining(),
        RecordBatch.MAGIC_VALUE_V2,
        CompressionType.NONE,
        TimestampType.CREATE_TIME,
        baseTimestampMs,
        maxTimestampMs,
        RecordBatch.NO_PRODUCER_ID,
        RecordBatch.NO_PRODUCER_EPOCH,
        RecordBatch.NO_SEQUENCE,
        /* isTransactional= */ false,
        /* isControlBatch= */ false,
        /* isDeleteHorizonSet= */ false,
        RecordBatch.NO_PARTITION_LEADER_EPOCH,
        messages.size());
    return MemoryRecords.readableRecords(batch);
  }

  /** Returns a payload for the log. {@code estimatedSize} is the sum of {@link #estimateSize}. */
  public static Bytes encodePayload(List<Message> messages, int estimatedSize) {
    ByteBuffer batch =
        encodeBatch(0, messages, BatchHeader.SIZE_BYTES + estimatedSize, Long.MIN_VALUE).buffer();
    return new Bytes(batch.array(), batch.arrayOffset() + batch.position(), batch.remaining());
  }

  private static int getLength(@Nullable Bytes bytes) {
    return bytes == null ? 0 : bytes.length();
  }

  /** Kafka's builder writes each byte through a stream, which took half of the HTTP port's time. */
  private static void writeRecord(
      Message message, long timestampDelta, int offsetDelta, ByteBuffer batch) {
    int bodySize =
        1
            + ByteUtils.sizeOfVarlong(timestampDelta)
            + ByteUtils.sizeOfVarint(offsetDelta)
            + getEncodedSize(message.key())
            + getEncodedSize(message.value())
            + ByteUtils.sizeOfVarint(message.headers().size());
    for (Message.Header header : message.headers()) {
      bodySize += getEncodedSize(Bytes.encodeUtf8(header.name())) + getEncodedSize(header.value());
    }
    ByteUtils.writeVarint(bodySize, batch);
    batch.put((byte) 0); // No attributes.
    ByteUtils.writeVarlong(timestampDelta, batch);
    ByteUtils.writeVarint(offsetDelta, batch);
    writeBytes(message.key(), batch);
    writeBytes(message.value(), batch);
    ByteUtils.writeVarint(message.headers().size(), batch);
    for (Message.Header header : message.headers()) {
      writeBytes(Bytes.encodeUtf8(header.name()), batch);
      writeBytes(header.value(), batch);
    }
  }

  private static void writeBytes(@Nullable Bytes bytes, ByteBuffer batch) {
    ByteUtils.writeVarint(bytes == null ? -1 : bytes.length(), batch);
    if (bytes != null) {
      batch.put(bytes.array(), bytes.offset(), bytes.length());
    }
  }

  private static int getEncodedSize(@Nullable Bytes bytes) {
    return ByteUtils.sizeOfVarint(getLength(bytes)) + getLength(bytes);
  }
}
