package dev.ebb.worker.topic;

import dev.ebb.api.Message;
import dev.ebb.api.codec.Bytes;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Records with different fingerprints are different. Equal fingerprints prove nothing. A client
 * that partitions each retry anew has the fingerprint of its whole request in every batch.
 */
public record RecordFingerprint(long timestampMs, int checksum) {
  /** Marks the batches of a producer that never sends a record again in another epoch. */
  public static final RecordFingerprint NONE = new RecordFingerprint(Long.MIN_VALUE, 0);

  public static RecordFingerprint of(Message message) {
    var crc = new CRC32C();
    addBytes(crc, message.key());
    addBytes(crc, message.value());
    message.headers().forEach(header -> addBytes(crc, header.value()));
    return new RecordFingerprint(message.timestampMs(), (int) crc.getValue());
  }

  /** Returns the fingerprint of a request, which has the sign bit set in its timestamp. */
  public static RecordFingerprint ofRequest(long recordTimestampMs, int checksum) {
    return new RecordFingerprint(
        Long.MIN_VALUE + Math.clamp(recordTimestampMs, 1, Long.MAX_VALUE / 2), checksum);
  }

  /** Returns whether this identifies a request. {@link #NONE} is one of unknown content. */
  public boolean isRequest() {
    return timestampMs < Long.MIN_VALUE / 2;
  }

  public boolean isKafkaJsRequest() {
    return isRequest() && !equals(NONE);
  }

  /** Compares two requests without their timestamps, which KafkaJS renews in a retry. */
  public boolean mayBeSameRequest(RecordFingerprint other) {
    return equals(NONE) || checksum == other.checksum;
  }

  public long getRecordTimestampMs() {
    return isRequest() && !equals(NONE) ? timestampMs - Long.MIN_VALUE : timestampMs;
  }

  private static void addBytes(CRC32C crc, @Nullable Bytes bytes) {
    if (bytes != null) {
      crc.update(bytes.array(), bytes.offset(), bytes.length());
    }
  }
}
