package dev.ebb.runtime.packing;

import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;

/** Codes any integers, as whichever of the other columns a sample of them favors. */
final class IntegerColumn {
  private static final int NUMBERS = 0;
  private static final int DIFFERENCES = 1;
  private static final int WORDS = 2;

  /** Wider numbers are taken for hashes, which only their repeats can shorten. */
  private static final int MAX_NUMBER_BITS = 48;

  private IntegerColumn() {}

  /** Appends the first {@code count} of {@code values}, and may overwrite them. */
  static void writeColumn(long[] values, int count, Encoder output) {
    if (count < NumberColumn.MIN_PACKED_COUNT) {
      NumberColumn.writeColumn(values, count, output);
    } else if (Math.abs(values[count / 2] - values[0]) >>> MAX_NUMBER_BITS != 0) {
      output.writeByte(WORDS);
      WordColumn.writeColumn(values, count, output);
    } else if (DeltaColumn.savesSpace(values, count)) {
      output.writeByte(DIFFERENCES);
      DeltaColumn.writeColumn(values, count, output);
    } else {
      output.writeByte(NUMBERS);
      NumberColumn.writeColumn(values, count, output);
    }
  }

  /** Reads what {@link #writeColumn} wrote into the first {@code count} of {@code values}. */
  static void readColumn(Decoder input, long[] values, int count) {
    int coding =
        count < NumberColumn.MIN_PACKED_COUNT
            ? NUMBERS
            : NumberColumn.checkRange(input.readByte(), WORDS);
    switch (coding) {
      case WORDS -> WordColumn.readColumn(input, values, count);
      case DIFFERENCES -> DeltaColumn.readColumn(input, values, count);
      default -> NumberColumn.readColumn(input, values, count);
    }
  }
}
