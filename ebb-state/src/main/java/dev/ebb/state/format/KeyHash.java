package dev.ebb.state.format;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** A 64-bit hash of keys. Runs are sorted by it, so it is part of the stored format. */
public final class KeyHash {
  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  /** The seed of the hashes in runs. */
  public static final long RUN_SEED = 0x243F6A8885A308D3L;

  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

  private KeyHash() {}

  public static long compute(byte[] array, int offset, int length, long seed) {
    long hash = length > 0 ? mix(seed ^ readWord(array, offset, length)) : seed;
    // The setup of a compiled loop costs more than a short key's words.
    if (length > Long.BYTES) {
      hash = mix(hash ^ readWord(array, offset + Long.BYTES, length - Long.BYTES));
    }
    return mix(
        (length > 2 * Long.BYTES ? addLaterWords(hash, array, offset, length) : hash) + length);
  }

  private static long addLaterWords(long start, byte[] array, int offset, int length) {
    long hash = start;
    for (int index = 2 * Long.BYTES; index < length; index += Long.BYTES) {
      hash = mix(hash ^ readWord(array, offset + index, length - index));
    }
    return hash;
  }

  /** Reads a little-endian word, whose bytes from {@code length} on are zero. */
  public static long readWord(byte[] array, int offset, int length) {
    if (offset + Long.BYTES <= array.length) {
      return truncateWord((long) LONG.get(array, offset), length);
    }
    long word = 0;
    for (int index = 0; index < length; index++) {
      word |= (array[offset + index] & 0xFFL) << (index * Byte.SIZE);
    }
    return word;
  }

  /** Keeps the low {@code length} bytes of {@code word}. */
  public static long truncateWord(long word, int length) {
    return length >= Long.BYTES ? word : word & ~(-1L << (length * Byte.SIZE));
  }

  public static long mix(long value) {
    return (value * MULTIPLIER) ^ Math.unsignedMultiplyHigh(value, MULTIPLIER);
  }
}
