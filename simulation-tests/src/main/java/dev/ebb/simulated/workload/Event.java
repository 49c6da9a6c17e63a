package dev.ebb.simulated.workload;

import dev.ebb.api.Message;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.codec.Decoder;
import java.util.Objects;

/**
 * The record of all workloads.
 *
 * @param sequence counts the events of {@code key} from 0
 * @param hash a value that the checker can predict
 * @param witness a value that depends on timing or on the interleaving of keys, so that a replay of
 *     another history changes it
 */
public record Event(int key, int sequence, long hash, long witness) {
  public static final int KEY_COUNT = 40;

  public static final Codec<Event> CODEC = Codecs.ofRecord(Event.class);

  public Message toMessage() {
    return new Message(null, Bytes.wrap(CODEC.toByteArray(this)));
  }

  public static Event fromMessage(Message message) {
    return CODEC.decode(new Decoder(Objects.requireNonNull(message.value())));
  }

  static long mixHash(long hash, long value) {
    return Long.rotateLeft((hash + value + 1) * 0x9E3779B97F4A7C15L, 29);
  }

  Event withValues(long newHash, long newWitness) {
    return new Event(key, sequence, newHash, newWitness);
  }
}
