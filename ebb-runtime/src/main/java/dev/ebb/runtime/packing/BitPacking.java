package dev.ebb.runtime.packing;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import java.util.Arrays;

/** Writes numbers of one width without gaps. */
final class BitPacking {
  /** A wider number could span nine bytes, so it gets a whole word. */
  static final int MAX_UNALIGNED_WIDTH = 56;

  private BitPacking() {}

  static int alignWidth(int width) {
    return width > MAX_UNALIGNED_WIDTH ? Long.SIZE : width;
  }

  /** Appends the first {@code count} of {@code codes}. {@code width} is aligned. */
  static void writeCodes(long[] codes, int count, int width, Encoder output) {
    int offset = output.extend(countBytes(count, width) + Long.BYTES);
    output.truncate(output.getSize() - Long.BYTES);
    byte[] array = output.getArray();
    if (width == Long.SIZE) {
      for (int index = 0; index < count; index++) {
        Words.setWord(array, offset + Long.BYTES * index, codes[index]);
      }
    } else if (width > 0) {
      long word = 0;
      for (int index = 0, bitCount = 0; index < count; index++) {
        word |= codes[index] << bitCount;
        Words.setWord(array, offset, word);
        bitCount += width;
        offset += bitCount >>> 3;
        word >>>= bitCount & -Byte.SIZE;
        bitCount &= 7;
      }
    }
  }

  /** Reverses {@link #writeCodes}, but leaves arbitrary bits above each code. */
  static void readCodes(Decoder input, long[] codes, int count, int width) {
    if (width == 0) {
      return;
    }
    Bytes bits = input.readRaw(countBytes(count, width));
    byte[] array = bits.array();
    int offset = bits.offset();
    if (offset + bits.length() + Long.BYTES > array.length) {
      array = Arrays.copyOfRange(array, offset, offset + bits.length() + Long.BYTES);
      offset = 0;
    }
    for (int index = 0, bit = 0; index < count; index++, bit += width) {
      codes[index] = Words.getWord(array, offset + (bit >>> 3)) >>> (bit & 7);
    }
  }

  private static int countBytes(int count, int width) {
    return (int) Math.ceilDiv((long) count * width, Byte.SIZE);
  }
}
