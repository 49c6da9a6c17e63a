package dev.ebb.runtime.packing;

import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.DecodingException;
import dev.ebb.api.codec.Encoder;

/**
 * Codes numbers as a {@link NumberFrame}: its patches, the frame, and the codes. The reader must
 * know the count.
 */
public final class NumberColumn {
  /** Fewer numbers are written as varints. */
  static final int MIN_PACKED_COUNT = 8;

  private NumberColumn() {}

  /** Appends the first {@code count} of {@code values}, and overwrites them. */
  public static void writeColumn(long[] values, int count, Encoder output) {
    if (count < MIN_PACKED_COUNT) {
      for (int index = 0; index < count; index++) {
        output.writeSignedVarLong(values[index]);
      }
      return;
    }
    NumberFrame frame = NumberFrame.fitValues(values, count, output);
    frame.writeFrame(output);
    if (frame.width() > 0) {
      frame.setCodes(values, values, count);
      BitPacking.writeCodes(values, count, frame.width(), output);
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
    int patchOffset = input.advance(0);
    while (input.readVarLong() != 0) {
      input.readVarLong();
    }
    NumberFrame frame = NumberFrame.readFrame(input);
    BitPacking.readCodes(input, values, count, frame.width());
    frame.decodeValues(values, 0, values, count);
    int endOffset = input.advance(patchOffset - input.advance(0));
    NumberFrame.applyPatches(input, values, count);
    input.advance(endOffset - input.advance(0));
  }

  /** Returns a decoded {@code value}, or throws unless it is from 0 to {@code maximum}. */
  public static int checkRange(long value, int maximum) {
    if (value < 0 || value > maximum) {
      throw new DecodingException("packed number " + value + " is not in 0.." + maximum);
    }
    return (int) value;
  }
}
