package dev.ebb.worker.topic;

import dev.ebb.api.Message;
import dev.ebb.api.codec.Bytes;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Records with different fingerprints are different. Equal fingerprints prove nothing. */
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

  private static void addBytes(CRC32C crc, @Nullable Bytes bytes) {
    if (bytes != null) {
      crc.update(bytes.array(), bytes.offset(), bytes.length());
    }
  }
}
