package dev.ebb.runtime.packing;

import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import java.util.Arrays;

/**
 * Pads packed data to a share of its unpacked size. A constant column takes no space, so limits on
 * packed bytes would otherwise not bound a reader's heap.
 */
public final class Padding {
  private static final int MAX_RATIO = 4;

  private Padding() {}

  /** Returns the least size of {@code output} after it gets data of {@code unpackedSize}. */
  public static int computeMinEndOffset(Encoder output, int unpackedSize) {
    return output.getSize() + unpackedSize / MAX_RATIO;
  }

  public static void writePadding(Encoder output, int minEndOffset) {
    int start = output.extend(Math.max(minEndOffset - output.getSize(), 0));
    Arrays.fill(output.getArray(), start, output.getSize(), (byte) 0);
  }

  /**
   * Returns the most bytes that remain in {@code input} after data of {@code unpackedSize}.
   *
   * @throws dev.ebb.api.codec.DecodingException if {@code input} is too short for such data
   */
  public static int computeMaxRemaining(Decoder input, int unpackedSize) {
    return input.getRemaining()
        - NumberColumn.checkRange(unpackedSize / MAX_RATIO, input.getRemaining());
  }

  public static void skipPadding(Decoder input, int maxRemaining) {
    input.readRaw(Math.max(input.getRemaining() - maxRemaining, 0));
  }
}
