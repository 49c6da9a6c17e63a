package dev.ebb.runtime.packing;

import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;

/** Codes each number as its difference from the previous one, which suits times and sequences. */
public final class DeltaColumn {
  private static final int SAMPLE_COUNT = 8;

  /** A difference needs a sign, and a sample misses the larger ones. */
  private static final int MIN_SAVED_BITS = 3;

  private DeltaColumn() {}

  /** Returns whether adjacent {@code values} are much closer to each other than distant ones. */
  static boolean savesSpace(long[] values, int count) {
    int stride = count / (2 * SAMPLE_COUNT);
    if (stride < 2) {
      return false;
    }
    int savedBits = 0;
    for (int index = 0; index < SAMPLE_COUNT * stride; index += stride) {
      long value = values[index + 1];
      savedBits +=
          Words.countBits(Math.abs(value - values[index + count / 2 - 1]))
              - Words.countBits(Math.abs(value - values[index]));
    }
    return savedBits >= MIN_SAVED_BITS * SAMPLE_COUNT;
  }

  /** Appends the first {@code count} of {@code values}, and overwrites them. */
  public static void writeColumn(long[] values, int count, Encoder output) {
    takeDifferences(values, count);
    NumberColumn.writeColumn(values, count, output);
  }

  /** Reads what {@link #writeColumn} wrote into the first {@code count} of {@code values}. */
  public static void readColumn(Decoder input, long[] values, int count) {
    NumberColumn.readColumn(input, values, count);
    sumDifferences(values, count);
  }

  static void takeDifferences(long[] values, int count) {
    for (int index = count - 1; index > 0; index--) {
      values[index] -= values[index - 1];
    }
  }

  static void sumDifferences(long[] values, int count) {
    long sum = 0;
    for (int index = 0; index < count; index++) {
      sum += values[index];
      values[index] = sum;
    }
  }
}
