package dev.ebb.runtime.keyed;

import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import dev.ebb.state.format.KeyHash;
import java.util.Objects;

/**
 * The stored form of a deadline. It starts each entry of an expiring table, where the store finds
 * it. The store may drop an expired entry at any time, so a read must treat that as absent.
 */
final class Deadlines {
  static final int BYTES = 6;

  /** The deadline of what has no time to live. */
  static final long NEVER = (1L << (BYTES * Byte.SIZE)) - 1;

  private Deadlines() {}

  static long readDeadline(byte[] array, int offset) {
    return KeyHash.readWord(array, offset, BYTES);
  }

  static void skipDeadline(Decoder decoder) {
    for (int index = 0; index < BYTES; index++) {
      decoder.readByte();
    }
  }

  static void appendDeadline(long deadlineMs, Encoder target) {
    target.writeLong(Objects.checkIndex(deadlineMs, NEVER + 1));
    target.truncate(target.getSize() - (Long.BYTES - BYTES));
  }

  /** Replaces the deadline at the start of {@code entry}. */
  static void setDeadline(Encoder entry, long deadlineMs) {
    Objects.checkIndex(deadlineMs, NEVER + 1);
    for (int index = 0; index < BYTES; index++) {
      entry.getArray()[index] = (byte) (deadlineMs >>> (index * Byte.SIZE));
    }
  }

  /** Returns a codec that leaves room for {@link #setDeadline} before each value. */
  static <V> Codec<V> reserveDeadline(Codec<V> codec) {
    return new Codec<>() {
      @Override
      public void encode(V value, Encoder encoder) {
        encoder.extend(BYTES);
        codec.encode(value, encoder);
      }

      @Override
      public V decode(Decoder decoder) {
        skipDeadline(decoder);
        return codec.decode(decoder);
      }
    };
  }
}
