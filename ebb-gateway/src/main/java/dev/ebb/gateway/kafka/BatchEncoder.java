package dev.ebb.gateway.kafka;

import dev.ebb.api.Message;
import dev.ebb.api.codec.Bytes;
import java.nio.ByteBuffer;
import java.util.List;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.MemoryRecordsBuilder;
import org.apache.kafka.common.record.internal.RecordBatch;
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
   * validate after a leader change, and skip that round trip.
   */
  static MemoryRecords encodeBatch(long baseOffset, List<Message> messages, int estimatedSize) {
    if (messages.isEmpty()) {
      return MemoryRecords.EMPTY;
    }
    MemoryRecordsBuilder builder =
        MemoryRecords.builder(
            ByteBuffer.allocate(estimatedSize),
            Compression.NONE,
            TimestampType.CREATE_TIME,
            baseOffset);
    for (Message message : messages) {
      var headers = new Header[message.headers().size()];
      for (int i = 0; i < headers.length; i++) {
        Message.Header header = message.headers().get(i);
        Bytes value = header.value();
        headers[i] = new RecordHeader(header.name(), value == null ? null : value.toByteArray());
      }
      // Clients reject every other negative timestamp.
      long timestampMs = Math.max(message.timestampMs(), RecordBatch.NO_TIMESTAMP);
      builder.append(timestampMs, toBuffer(message.key()), toBuffer(message.value()), headers);
    }
    return builder.build();
  }

  /** Returns a payload for the log. {@code estimatedSize} is the sum of {@link #estimateSize}. */
  public static Bytes encodePayload(List<Message> messages, int estimatedSize) {
    ByteBuffer batch = encodeBatch(0, messages, BatchHeader.SIZE_BYTES + estimatedSize).buffer();
    return new Bytes(batch.array(), batch.arrayOffset() + batch.position(), batch.remaining());
  }

  private static int getLength(@Nullable Bytes bytes) {
    return bytes == null ? 0 : bytes.length();
  }

  private static @Nullable ByteBuffer toBuffer(@Nullable Bytes bytes) {
    return bytes == null ? null : bytes.toByteBuffer();
  }
}
