package dev.ebb.runtime.packing;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Branch-free operations on eight bytes at a time, in little-endian order. */
final class Words {
  private static final long CONTINUATION_BITS = 0x8080808080808080L;
  private static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private Words() {}

  static long getWord(byte[] array, int offset) {
    return (long) WORD.get(array, offset);
  }

  static void setWord(byte[] array, int offset, long word) {
    WORD.set(array, offset, word);
  }

  static int countBits(long value) {
    return Long.SIZE - Long.numberOfLeadingZeros(value);
  }

  /** Returns the length of the varint that starts {@code word}, or 9 if it does not end there. */
  static int getVarintLength(long word) {
    return (Long.numberOfTrailingZeros(~word & CONTINUATION_BITS) >>> 3) + 1;
  }

  /** Clears the bytes after the varint that starts {@code word}. */
  static long isolateVarint(long word) {
    long stopBits = ~word & CONTINUATION_BITS;
    return word & (stopBits ^ (stopBits - 1));
  }

  /** Returns the length of {@code word} without its leading zero bytes, but at least 1. */
  static int countBytes(long word) {
    return (countBits(word | 1) + Byte.SIZE - 1) >>> 3;
  }

  /** Returns whether the first {@code count} bytes, 1 to 8, are printable ASCII characters. */
  static boolean isPrintable(long word, int count) {
    long failures = (word | ~(word + 0x6060606060606060L)) & CONTINUATION_BITS;
    return failures << -(Byte.SIZE * count) == 0;
  }

  static long decodeVarint(long varint) {
    return Long.compress(varint, ~CONTINUATION_BITS);
  }

  /** Encodes the low 56 bits of {@code value}, by operations that the compiler vectorizes. */
  static long encodeVarint(long value) {
    long word = (value & 0x0FFFFFFFL) | ((value & 0x00FFFFFFF0000000L) << 4);
    word = (word & 0x00003FFF00003FFFL) | ((word & 0x0FFFC0000FFFC000L) << 2);
    word = (word & 0x007F007F007F007FL) | ((word & 0x3F803F803F803F80L) << 1);
    long higherGroups = (word >>> 8) | (word >>> 16);
    higherGroups |= higherGroups >>> 16;
    higherGroups |= higherGroups >>> 32;
    return word | ((higherGroups + ~CONTINUATION_BITS) & CONTINUATION_BITS);
  }
}
