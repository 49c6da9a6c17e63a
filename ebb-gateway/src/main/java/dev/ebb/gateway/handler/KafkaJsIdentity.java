package dev.ebb.gateway.handler;

import dev.ebb.api.Message;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Encoder;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;
import net.jpountz.xxhash.XXHashFactory;

/**
 * Identifies a KafkaJS batch. Each attempt gives the client's time to the records that have no
 * timestamp, and does not mark them.
 *
 * @param fingerprint a hash of the keys, values and headers, followed by one of the timestamps
 * @param minAgeMs the age at its arrival of the record that is dated closest to that
 */
record KafkaJsIdentity(long fingerprint, long minAgeMs) {
  private static final long TIMESTAMP_MASK = 0xffff;

  static KafkaJsIdentity of(List<Message> messages, long arrivalMs) {
    var encoder = new Encoder();
    long timestampHash = 0;
    long minAgeMs = Long.MAX_VALUE / 2;
    for (Message message : messages) {
      Message.CODEC.encode(
          new Message(message.key(), message.value(), message.headers(), 0), encoder);
      timestampHash = HashCommon.murmurHash3(timestampHash + message.timestampMs());
      long ageMs = arrivalMs - Math.max(0, message.timestampMs());
      if (Math.abs(ageMs) < Math.abs(minAgeMs)) {
        minAgeMs = ageMs;
      }
    }
    Bytes content = encoder.asBytes();
    long contentHash =
        XXHashFactory.safeInstance()
            .hash64()
            .hash(content.array(), content.offset(), content.length(), 0);
    return new KafkaJsIdentity(
        (contentHash & ~TIMESTAMP_MASK) | (timestampHash & TIMESTAMP_MASK), minAgeMs);
  }

  static long getContentHash(long fingerprint) {
    return fingerprint & ~TIMESTAMP_MASK;
  }

  /** Returns whether the batch with {@code otherFingerprint} differs at most in its timestamps. */
  boolean hasSameContent(long otherFingerprint) {
    return ((fingerprint ^ otherFingerprint) & ~TIMESTAMP_MASK) == 0;
  }
}
