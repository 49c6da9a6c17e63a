package dev.ebb.runtime.packing;

import static dev.ebb.runtime.packing.NumberColumn.checkRange;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;

/**
 * Codes texts, each given as a {@linkplain #createRange range} of an array. Repeats go through a
 * dictionary, and a common prefix is written once. If only digits follow it, as in ids, they are
 * written as numbers. Other text stays contiguous, for a general-purpose compressor.
 *
 * <pre>
 * column: the dictionary's size, then its texts and each row's index; or 0, then all texts
 * texts:  each length plus 1, or 0 if absent; the prefix; whether numbers follow; the suffixes
 * </pre>
 */
final class TextColumn {
  /** The range of a row without a text in this column, such as one with a null. */
  static final long ABSENT = -1;

  private static final int MAX_DIGIT_COUNT = 18;
  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

  private TextColumn() {}

  static long createRange(int offset, int length) {
    return ((long) offset << Integer.SIZE) | length;
  }

  static int getOffset(long range) {
    return (int) (range >>> Integer.SIZE);
  }

  /** Returns -1 for {@link #ABSENT}. */
  static int getLength(long range) {
    return (int) range;
  }

  /**
   * Appends the first {@code count} of {@code ranges}, fewer than 2^16. Eight bytes of {@code
   * array} must follow each.
   */
  static void writeColumn(byte[] array, long[] ranges, int count, Encoder output) {
    int slotBits = Words.countBits(count) + 1;
    char[] indexesByHash = new char[1 << slotBits]; // A collision only repeats an entry.
    long[] dictionary = new long[count];
    long[] hashes = new long[count];
    long[] indexes = new long[count];
    int size = 0;
    for (int row = 0; row < count; row++) {
      long hash = computeHash(array, ranges[row]);
      int slot = (int) (hash >>> -slotBits);
      int index = indexesByHash[slot];
      if (row == 0 || hashes[index] != hash || !isEqual(array, dictionary[index], ranges[row])) {
        index = size++;
        dictionary[index] = ranges[row];
        hashes[index] = hash;
        indexesByHash[slot] = (char) index;
      }
      indexes[row] = index;
    }
    if (2 * size > count) {
      output.writeVarLong(0);
      writeTexts(array, ranges, count, /* scratch= */ hashes, output);
    } else {
      output.writeVarLong(size);
      writeTexts(array, dictionary, size, /* scratch= */ hashes, output);
      NumberColumn.writeColumn(indexes, count, output);
    }
  }

  /**
   * Appends the column's texts to {@code cells}, each after its length and up to {@code maxBytes}
   * in all. The first {@code count} of {@code ranges} get their ranges there, which are empty for
   * the absent ones.
   */
  static void readColumn(Decoder input, long[] ranges, int count, Encoder cells, int maxBytes) {
    long[] dictionary = new long[checkRange(input.readVarLong(), count)];
    if (dictionary.length == 0) {
      readTexts(input, ranges, count, cells, maxBytes);
      return;
    }
    readTexts(input, dictionary, dictionary.length, cells, maxBytes);
    NumberColumn.readColumn(input, ranges, count);
    for (int row = 0; row < count; row++) {
      ranges[row] = dictionary[checkRange(ranges[row], dictionary.length - 1)];
    }
  }

  /** Reads only both ends of a text, and its middle. */
  private static long computeHash(byte[] array, long range) {
    int offset = getOffset(range);
    int length = getLength(range);
    if (length <= 0) {
      return length;
    }
    if (length < Long.BYTES) {
      return (Words.getWord(array, offset) << -(Byte.SIZE * length) | length) * HASH_MULTIPLIER;
    }
    long hash = (Words.getWord(array, offset) + length) * HASH_MULTIPLIER;
    hash = Long.rotateLeft(hash, 29) ^ Words.getWord(array, offset + (length - Long.BYTES) / 2);
    hash =
        Long.rotateLeft(hash * HASH_MULTIPLIER, 29)
            ^ Words.getWord(array, offset + length - Long.BYTES);
    return hash * HASH_MULTIPLIER;
  }

  private static boolean isEqual(byte[] array, long first, long second) {
    int length = getLength(first);
    return length == getLength(second)
        && (length <= 0
            || countEqualBytes(array, getOffset(first), getOffset(second), length) == length);
  }

  private static int countEqualBytes(
      byte[] array, int firstOffset, int secondOffset, int maxCount) {
    for (int count = 0; count < maxCount; count += Long.BYTES) {
      long difference =
          Words.getWord(array, firstOffset + count) ^ Words.getWord(array, secondOffset + count);
      if (difference != 0) {
        return Math.min(count + Long.numberOfTrailingZeros(difference) / Byte.SIZE, maxCount);
      }
    }
    return maxCount;
  }

  private static void writeTexts(
      byte[] array, long[] ranges, int count, long[] scratch, Encoder output) {
    int prefixOffset = 0;
    int prefixLength = -1;
    for (int row = 0; row < count; row++) {
      int length = getLength(ranges[row]);
      scratch[row] = length + 1L;
      if (length > 0 && prefixLength < 0) {
        prefixOffset = getOffset(ranges[row]);
        prefixLength = length;
      } else if (length > 0) {
        prefixLength =
            countEqualBytes(
                array, prefixOffset, getOffset(ranges[row]), Math.min(length, prefixLength));
      }
    }
    prefixLength = Math.max(prefixLength, 0);
    NumberColumn.writeColumn(scratch, count, output);
    output.writeBytes(new Bytes(array, prefixOffset, prefixLength));
    if (tryParseSuffixes(array, ranges, count, prefixLength, scratch)) {
      output.writeByte(1);
      NumberColumn.writeColumn(scratch, count, output);
      return;
    }
    output.writeByte(0);
    for (int row = 0; row < count; row++) {
      int suffixLength = getLength(ranges[row]) - prefixLength;
      if (suffixLength > 0) {
        output.writeRaw(array, getOffset(ranges[row]) + prefixLength, suffixLength);
      }
    }
  }

  private static boolean tryParseSuffixes(
      byte[] array, long[] ranges, int count, int prefixLength, long[] numbers) {
    for (int row = 0; row < count; row++) {
      int start = getOffset(ranges[row]) + prefixLength;
      int digitCount = getLength(ranges[row]) - prefixLength;
      if (digitCount > MAX_DIGIT_COUNT) {
        return false;
      }
      long number = 0;
      for (int index = 0; index < digitCount; index++) {
        int digit = array[start + index] - '0';
        if (digit < 0 || digit > 9) {
          return false;
        }
        number = 10 * number + digit;
      }
      numbers[row] = number;
    }
    return true;
  }

  private static void readTexts(
      Decoder input, long[] ranges, int count, Encoder cells, int maxBytes) {
    NumberColumn.readColumn(input, ranges, count);
    Bytes prefix = input.readBytes();
    long[] numbers = input.readByte() == 0 ? null : new long[count];
    if (numbers != null) {
      NumberColumn.readColumn(input, numbers, count);
    }
    for (int row = 0; row < count; row++) {
      int start = cells.getSize();
      int length = checkRange(ranges[row], maxBytes - start) - 1;
      if (length >= 0) {
        cells.writeVarLong(length);
      }
      if (length > 0) {
        int suffixLength = checkRange((long) length - prefix.length(), length);
        cells.writeRaw(prefix.array(), prefix.offset(), prefix.length());
        if (numbers != null) {
          writeDigits(numbers[row], suffixLength, cells);
        } else {
          Bytes suffix = input.readRaw(suffixLength);
          cells.writeRaw(suffix.array(), suffix.offset(), suffixLength);
        }
      }
      ranges[row] = createRange(start, cells.getSize() - start);
    }
  }

  private static void writeDigits(long number, int digitCount, Encoder output) {
    int start = output.extend(digitCount);
    byte[] array = output.getArray();
    long rest = number;
    for (int index = digitCount - 1; index >= 0; index--, rest /= 10) {
      array[start + index] = (byte) ('0' + rest % 10);
    }
  }
}
