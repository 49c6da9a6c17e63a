package dev.ebb.api.codec;

/** Writes integers in ASCII without an allocation. Pipelines have no use for this class. */
public final class DecimalText {
  public static final long TOO_LONG = 0;

  private static final long WORD_DIGITS_LIMIT = 100_000_000;
  private static final long ASCII_ZEROS = 0x3030303030303030L;

  private DecimalText() {}

  /**
   * Returns the digits of {@code value} as a little-endian word that is padded with zero bytes, or
   * {@link #TOO_LONG} if it is negative or has more than eight.
   */
  public static long encodeWord(long value) {
    if (value < 0 || value >= WORD_DIGITS_LIMIT) {
      return TOO_LONG;
    }
    long digits = splitDigits(value);
    return (digits | ASCII_ZEROS)
        >>> (Long.numberOfTrailingZeros(digits | Long.MIN_VALUE) & -Byte.SIZE);
  }

  public static void writeDecimal(long value, Encoder text) {
    long word = encodeWord(value);
    if (word == TOO_LONG) {
      writeLongDecimal(value, text);
    } else {
      text.writeLong(word);
      text.truncate(text.getSize() - Long.numberOfLeadingZeros(word) / Byte.SIZE);
    }
  }

  private static void writeLongDecimal(long value, Encoder text) {
    if (value < 0) {
      text.writeByte('-');
    }
    long high = Math.abs(value / WORD_DIGITS_LIMIT);
    long low = Math.abs(value % WORD_DIGITS_LIMIT);
    if (high == 0) {
      writeDecimal(low, text);
    } else {
      writeDecimal(high, text);
      text.writeLong(splitDigits(low) | ASCII_ZEROS);
    }
  }

  /** Returns the eight decimal digits of {@code value}, one per byte, the first in the lowest. */
  private static long splitDigits(long value) {
    long high = (value * 109_951_163) >>> 40;
    long quads = high | ((value - 10_000 * high) << 32);
    long hundreds = ((quads * 10_486) >>> 20) & 0x0000007F0000007FL;
    long pairs = hundreds | ((quads - 100 * hundreds) << 16);
    long tens = ((pairs * 103) >>> 10) & 0x000F000F000F000FL;
    return tens | ((pairs - 10 * tens) << 8);
  }
}
