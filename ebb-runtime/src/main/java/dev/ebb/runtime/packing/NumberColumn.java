package dev.ebb.runtime.packing;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.DecodingException;
import dev.ebb.api.codec.Encoder;
import java.util.Arrays;

/**
 * Patched frame-of-reference coding: each number is its difference from a base, in as many bits as
 * the usual ones need. The outliers follow as varints, each after its index. The reader must know
 * the count.
 */
public final class NumberColumn {
  /** Fewer numbers are written as varints. */
  static final int MIN_PACKED_COUNT = 8;

  private static final int SAMPLE_COUNT = 32;

  /** The cost of an outlier's index, and of rounding its difference up to a varint. */
  private static final int OUTLIER_OVERHEAD_BITS = 20;

  /** A wider number could span nine bytes, so it gets a whole word. */
  private static final int MAX_UNALIGNED_WIDTH = 56;

  private NumberColumn() {}

  /** Appends the first {@code count} of {@code values}, and overwrites the outliers among them. */
  public static void writeColumn(long[] values, int count, Encoder output) {
    if (count < MIN_PACKED_COUNT) {
      for (int index = 0; index < count; index++) {
        output.writeSignedVarLong(values[index]);
      }
      return;
    }
    long center = findMedian(values[count / 4], values[count / 2], values[count - count / 4]);
    output.writeSignedVarLong(center);
    int distanceBits = Words.countBits(mergeDistances(values, count, center));
    if (distanceBits == 0) {
      output.writeVarLong(0); // No outliers.
      output.writeByte(0); // The width.
      return;
    }
    int radiusBits = chooseRadiusBits(values, count, center);
    if (distanceBits > radiusBits) {
      takeOutliers(values, count, center, radiusBits, output);
    }
    output.writeVarLong(0);
    long minimum = 0;
    long maximum = 0;
    long varyingBits = 0;
    for (int index = 0; index < count; index++) {
      long difference = values[index] - center;
      minimum = Math.min(minimum, difference);
      maximum = Math.max(maximum, difference);
      varyingBits |= difference;
    }
    int shift = Long.numberOfTrailingZeros(varyingBits);
    int width = alignWidth(Words.countBits((maximum - minimum) >>> shift));
    output.writeByte(width);
    if (width > 0) {
      output.writeByte(shift);
      output.writeVarLong(-minimum);
      writeBits(values, count, center + minimum, shift, width, output);
    }
  }

  /** Reads what {@link #writeColumn} wrote into the first {@code count} of {@code values}. */
  public static void readColumn(Decoder input, long[] values, int count) {
    if (count < MIN_PACKED_COUNT) {
      for (int index = 0; index < count; index++) {
        values[index] = input.readSignedVarLong();
      }
      return;
    }
    Arrays.fill(values, 0, count, input.readSignedVarLong());
    int index = -1;
    for (long step = input.readVarLong(); step != 0; step = input.readVarLong()) {
      index += checkRange(step, count - 1 - index);
      values[index] += input.readSignedVarLong();
    }
    int width = alignWidth(Byte.toUnsignedInt(input.readByte()));
    if (width > 0) {
      int shift = input.readByte();
      long minimum = -input.readVarLong();
      addBits(input.readRaw(countBytes(count, width)), minimum, shift, width, values, count);
    }
  }

  /** Returns a decoded {@code value}, or throws unless it is from 0 to {@code maximum}. */
  public static int checkRange(long value, int maximum) {
    if (value < 0 || value > maximum) {
      throw new DecodingException("packed number " + value + " is not in 0.." + maximum);
    }
    return (int) value;
  }

  private static long findMedian(long first, long second, long third) {
    return Math.clamp(first, Math.min(second, third), Math.max(second, third));
  }

  /** Returns the bits of the largest distance from {@code center} that makes no outlier. */
  private static int chooseRadiusBits(long[] values, int count, long center) {
    int[] histogram = new int[Long.SIZE + 1];
    int stride = Math.ceilDiv(count, SAMPLE_COUNT);
    int sampleCount = 0;
    int maxBits = 0;
    for (int index = 0; index < count; index += stride) {
      int bits = Words.countBits(Math.abs(values[index] - center));
      histogram[bits]++;
      maxBits = Math.max(maxBits, bits);
      sampleCount++;
    }
    int bestBits = maxBits;
    int bestCost = Integer.MAX_VALUE;
    for (int bits = maxBits, outlierCost = 0; bits >= 0 && outlierCost < bestCost; bits--) {
      if (sampleCount * bits + outlierCost < bestCost) {
        bestCost = sampleCount * bits + outlierCost;
        bestBits = bits;
      }
      outlierCost += histogram[bits] * (bits + OUTLIER_OVERHEAD_BITS);
    }
    return bestBits;
  }

  private static long mergeDistances(long[] values, int count, long center) {
    long bits = 0;
    for (int index = 0; index < count; index++) {
      bits |= Math.abs(values[index] - center);
    }
    return bits;
  }

  /** Appends the outliers, and replaces them by {@code center}. */
  private static void takeOutliers(
      long[] values, int count, long center, int radiusBits, Encoder output) {
    for (int index = 0, lastIndex = -1; index < count; index++) {
      long difference = values[index] - center;
      if (Math.abs(difference) >>> radiusBits != 0) {
        output.writeVarLong(index - lastIndex);
        output.writeSignedVarLong(difference);
        lastIndex = index;
        values[index] = center;
      }
    }
  }

  private static int alignWidth(int width) {
    return width > MAX_UNALIGNED_WIDTH ? Long.SIZE : width;
  }

  private static int countBytes(int count, int width) {
    return (int) Math.ceilDiv((long) count * width, Byte.SIZE);
  }

  private static void writeBits(
      long[] values, int count, long base, int shift, int width, Encoder output) {
    int offset = output.extend(countBytes(count, width) + Long.BYTES);
    output.truncate(output.getSize() - Long.BYTES);
    byte[] array = output.getArray();
    long word = 0;
    int bitCount = 0;
    int index = 0;
    // Narrow numbers share a store.
    for (int groupSize =
            width <= MAX_UNALIGNED_WIDTH / 4 ? 4 : width <= MAX_UNALIGNED_WIDTH / 2 ? 2 : 1;
        index < count;
        groupSize = 1) {
      for (int groupBits = groupSize * width; index + groupSize <= count; index += groupSize) {
        long group = (values[index] - base) >>> shift;
        if (groupSize > 1) {
          group |= (values[index + 1] - base) >>> shift << width;
        }
        if (groupSize > 2) {
          group |=
              ((values[index + 2] - base) >>> shift | (values[index + 3] - base) >>> shift << width)
                  << (2 * width);
        }
        word |= group << bitCount;
        Words.setWord(array, offset, word);
        int byteCount = (bitCount + groupBits) >>> 3;
        offset += byteCount;
        bitCount = (bitCount + groupBits) & 7;
        word = width == Long.SIZE ? 0 : word >>> (byteCount << 3);
      }
    }
  }

  private static void addBits(
      Bytes bits, long minimum, int shift, int width, long[] values, int count) {
    byte[] array = bits.array();
    int offset = bits.offset();
    if (offset + bits.length() + Long.BYTES > array.length) {
      array = Arrays.copyOfRange(array, offset, offset + bits.length() + Long.BYTES);
      offset = 0;
    }
    long mask = -1L >>> -width;
    for (int index = 0, bit = 0; index < count; index++, bit += width) {
      long word = Words.getWord(array, offset + (bit >>> 3));
      values[index] += minimum + (((word >>> (bit & 7)) & mask) << shift);
    }
  }
}
