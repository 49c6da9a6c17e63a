package dev.ebb.runtime.packing;

import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;

/**
 * Patched frame-of-reference coding: each number of a column is {@code base} plus a code of {@code
 * width} bits, shifted left by {@code shift}. An outlier has the code of a usual number, and a
 * patch: the distance from the previous outlier's index, and its difference from that number.
 */
record NumberFrame(long base, int shift, int width) {
  static final NumberFrame ZERO = new NumberFrame(0, 0, 0);

  private static final int SAMPLE_COUNT = 32;

  /** The cost of an outlier's index, and of rounding its difference up to a varint. */
  private static final int OUTLIER_OVERHEAD_BITS = 20;

  /**
   * Returns the frame of the first {@code count} of {@code values}, which are at least eight.
   * Appends the patches, and replaces each outlier by a number within the frame.
   */
  static NumberFrame fitValues(long[] values, int count, Encoder patches) {
    long center = findMedian(values[count / 4], values[count / 2], values[count - count / 4]);
    NumberFrame frame = measureRange(values, count, center);
    if (frame.width > 0 && !isSpreadEvenly(values, count, center, frame.width + frame.shift)) {
      int radiusBits = chooseRadiusBits(values, count, center);
      if (radiusBits + 1 < frame.width + frame.shift) {
        takeOutliers(values, count, center, radiusBits, patches);
        frame = measureRange(values, count, center);
      }
    }
    patches.writeByte(0);
    return frame;
  }

  static NumberFrame readFrame(Decoder input) {
    int width = BitPacking.alignWidth(Byte.toUnsignedInt(input.readByte()));
    return new NumberFrame(input.readSignedVarLong(), width == 0 ? 0 : input.readByte(), width);
  }

  /**
   * Reads the patches that {@link #fitValues} wrote into the first {@code count} of {@code values}.
   */
  static void applyPatches(Decoder input, long[] values, int count) {
    int index = -1;
    for (long step = input.readVarLong(); step != 0; step = input.readVarLong()) {
      index += NumberColumn.checkRange(step, count - 1 - index);
      values[index] += input.readSignedVarLong();
    }
  }

  void writeFrame(Encoder output) {
    output.writeByte(width);
    output.writeSignedVarLong(base);
    if (width > 0) {
      output.writeByte(shift);
    }
  }

  // The compiler vectorizes the loops over all values, as long as they stay this simple.

  /** Sets {@code codes} to the codes of {@code values}, which may be the same array. */
  void setCodes(long[] values, long[] codes, int count) {
    long base = this.base;
    int shift = this.shift;
    for (int index = 0; index < count; index++) {
      codes[index] = (values[index] - base) >>> shift;
    }
  }

  /** Puts the codes of {@code values} above the {@code bitOffset} lowest bits of {@code codes}. */
  void addCodes(long[] values, long[] codes, int bitOffset, int count) {
    long base = this.base;
    int shift = this.shift;
    for (int index = 0; index < count; index++) {
      codes[index] |= (values[index] - base) >>> shift << bitOffset;
    }
  }

  /** Reverses {@link #addCodes}. */
  void decodeValues(long[] codes, int bitOffset, long[] values, int count) {
    long base = this.base;
    int shift = this.shift;
    long mask = width == 0 ? 0 : -1L >>> -width;
    for (int index = 0; index < count; index++) {
      values[index] = base + ((codes[index] >>> bitOffset & mask) << shift);
    }
  }

  private static NumberFrame measureRange(long[] values, int count, long center) {
    long minimum = 0;
    long maximum = 0;
    long varyingBits = 0;
    for (int index = 0; index < count; index++) {
      long difference = values[index] - center;
      minimum = Math.min(minimum, difference);
      maximum = Math.max(maximum, difference);
      varyingBits |= difference;
    }
    int shift = varyingBits == 0 ? 0 : Long.numberOfTrailingZeros(varyingBits);
    return new NumberFrame(
        center + minimum,
        shift,
        BitPacking.alignWidth(Words.countBits((maximum - minimum) >>> shift)));
  }

  private static long findMedian(long first, long second, long third) {
    return Math.clamp(first, Math.min(second, third), Math.max(second, third));
  }

  /** Returns whether three of eight samples are over a sixteenth of the range from the center. */
  private static boolean isSpreadEvenly(long[] values, int count, long center, int rangeBits) {
    int distantCount = 0;
    for (int sample = 0; sample < 8; sample++) {
      long distance = Math.abs(values[sample * (count / 8)] - center);
      distantCount += Long.signum(distance >>> Math.max(rangeBits - 4, 0));
    }
    return distantCount >= 3;
  }

  /** Returns the bits of the largest distance from {@code center} that makes no outlier. */
  private static int chooseRadiusBits(long[] values, int count, long center) {
    byte[] histogram = new byte[Long.SIZE + 1];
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

  private static void takeOutliers(
      long[] values, int count, long center, int radiusBits, Encoder patches) {
    long radius = (1L << radiusBits) - 1;
    int lastIndex = -1;
    for (int index = findOutlier(values, 0, count, center - radius, 2 * radius);
        index < count;
        index = findOutlier(values, index + 1, count, center - radius, 2 * radius)) {
      patches.writeVarLong(index - lastIndex);
      patches.writeSignedVarLong(values[index] - center);
      lastIndex = index;
      values[index] = center;
    }
  }

  private static int findOutlier(long[] values, int start, int end, long minimum, long range) {
    for (int index = start; index < end; index++) {
      if (Long.compareUnsigned(values[index] - minimum, range) > 0) {
        return index;
      }
    }
    return end;
  }
}
