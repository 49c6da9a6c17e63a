package dev.ebb.json;

import dev.ebb.api.codec.Bytes;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.math.BigDecimal;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.stream.LongStream;
import tools.jackson.core.JsonParser;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.io.NumberInput;
import tools.jackson.core.json.JsonFactory;

/**
 * Reads the tokens of one document, eight bytes at a time. It accepts only valid JSON, and reports
 * no error: after anything unexpected it returns arbitrary values, and {@link #isAtEnd} is false.
 *
 * <p>A word may reach past the document. The position then does too, which counts as a failure.
 */
final class JsonScanner {
  private static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final JsonFactory FACTORY = new JsonFactory();
  private static final long EACH_BYTE = 0x0101010101010101L;
  private static final long HIGH_BITS = EACH_BYTE << 7;
  private static final int END = Integer.MAX_VALUE;
  private static final int MAX_LONG_DIGITS = 18;
  private static final int MAX_EXACT_DOUBLE_DIGITS = 15;
  private static final int MAX_NUMBER_LENGTH = 64;
  private static final int MAX_SKIPPED_DEPTH = 32;
  private static final int MAX_NAME_LENGTH = 256;
  private static final char REPLACEMENT_CHARACTER = 0xFFFD;
  private static final long[] POWERS_OF_TEN =
      LongStream.iterate(1, power -> power * 10).limit(MAX_LONG_DIGITS).toArray();

  private final byte[] input;
  private final int limit;
  private int position;
  private boolean hasFailed;
  private boolean hasRewound;

  JsonScanner(Bytes json) {
    int end = json.offset() + json.length();
    boolean hasSpareWord = end <= json.array().length - Long.BYTES;
    input =
        hasSpareWord
            ? json.array()
            : Arrays.copyOfRange(json.array(), json.offset(), end + Long.BYTES);
    position = hasSpareWord ? json.offset() : 0;
    limit = position + json.length();
  }

  /** Returns whether the whole document was read without a failure. */
  boolean isAtEnd() {
    return peekToken() == END && position == limit && !hasFailed;
  }

  boolean hasFailed() {
    return hasFailed;
  }

  /** Fails unless {@code condition} holds. */
  void require(boolean condition) {
    if (!condition) {
      hasFailed = true;
      position = limit;
    }
  }

  int getPosition() {
    return position;
  }

  /** Continues after a failure from {@code earlierPosition}. */
  void rewindTo(int earlierPosition) {
    position = earlierPosition;
    hasFailed = false;
    hasRewound = true;
  }

  /** A document is rewound at most once, or nested objects could take exponential time. */
  boolean hasRewound() {
    return hasRewound;
  }

  JsonScanner createScannerAt(int start) {
    return new JsonScanner(new Bytes(input, start, limit - start));
  }

  void skipBytes(int byteCount) {
    position += byteCount;
  }

  /** Skips white space, and returns the next byte without consuming it. */
  int peekToken() {
    int next = peekByte();
    while (next <= ' ' && (next == ' ' || next == '\n' || next == '\r' || next == '\t')) {
      position++;
      next = peekByte();
    }
    return next;
  }

  boolean tryConsume(char token) {
    if (peekToken() != token) {
      return false;
    }
    position++;
    return true;
  }

  boolean tryConsume(String literal) {
    for (int index = 0; index < literal.length(); index++) {
      if (position + index >= limit || input[position + index] != literal.charAt(index)) {
        return false;
      }
    }
    position += literal.length();
    return true;
  }

  boolean readBoolean() {
    boolean value = tryConsume("true");
    require(value || tryConsume("false"));
    return value;
  }

  /** Leaves a fraction or an exponent unread, so that the next token fails. */
  long readLong() {
    long word = getDigitWord(position);
    int count = countDigits(word);
    if (isShortInteger(word, count)) {
      position += count;
      return convertDigits(word, count);
    }
    return count == Long.BYTES && (byte) word != 0 ? readTwoWords(word) : readAnyLong();
  }

  /** Reads an integer that starts with the eight digits of {@code firstWord}, such as a time. */
  private long readTwoWords(long firstWord) {
    long word = getDigitWord(position + Long.BYTES);
    int count = countDigits(word);
    if (count % Long.BYTES == 0) {
      return readAnyLong();
    }
    position += Long.BYTES + count;
    return convertDigits(firstWord, Long.BYTES) * POWERS_OF_TEN[count] + convertDigits(word, count);
  }

  int readInt() {
    long value = readLong();
    require(value == (int) value);
    return (int) value;
  }

  double readDouble() {
    boolean isNegative = peekByte() == '-';
    int start = isNegative ? position + 1 : position;
    long integer = getDigitWord(start);
    int integerLength = countDigits(integer);
    int fractionStart = start + integerLength + 1;
    long fraction = getDigitWord(fractionStart);
    int fractionLength = countDigits(fraction);
    if (!isShortInteger(integer, integerLength)
        || getCharacter(integer, integerLength) != '.'
        || fractionLength % Long.BYTES == 0
        || (getCharacter(fraction, fractionLength) | ' ') == 'e') {
      return readAnyDouble();
    }
    position = fractionStart + fractionLength;
    long scale = POWERS_OF_TEN[fractionLength];
    return divide(
        convertDigits(integer, integerLength) * scale + convertDigits(fraction, fractionLength),
        isNegative ? -scale : scale);
  }

  private long readAnyLong() {
    boolean isNegative = tryConsumeByte('-');
    int start = position;
    long digits = readIntegerPart();
    require(position - start <= MAX_LONG_DIGITS);
    return isNegative ? -digits : digits;
  }

  private double readAnyDouble() {
    int start = position;
    boolean isNegative = tryConsumeByte('-');
    long digits = readIntegerPart();
    int fractionLength = 0;
    if (tryConsumeByte('.')) {
      int fractionStart = position;
      digits = appendDigits(digits);
      fractionLength = position - fractionStart;
    }
    if ((peekByte() | ' ') == 'e' || position - start > MAX_EXACT_DOUBLE_DIGITS || hasFailed) {
      return finishLongNumber(start);
    }
    require(digits != 0 || fractionLength > 0 || !isNegative); // Jackson takes -0 for an integer.
    long scale = POWERS_OF_TEN[fractionLength];
    return divide(digits, isNegative ? -scale : scale);
  }

  /** Both operands are exact as doubles, so the quotient is correctly rounded. */
  private static double divide(long digits, long scale) {
    return (double) digits / (double) scale;
  }

  BigDecimal readDecimal() {
    int start = position;
    readDouble();
    return hasFailed ? BigDecimal.ZERO : new BigDecimal(decodeRange(start, position));
  }

  String readString() {
    require(tryConsume('"'));
    int start = position;
    boolean hasEscape = false;
    for (skipPlainCharacters(); peekByte() == '\\'; skipPlainCharacters()) {
      hasEscape = true;
      position += 2;
    }
    require(tryConsumeByte('"'));
    if (hasFailed) {
      return "";
    }
    String text = decodeRange(start, position - 1);
    require(text.indexOf(REPLACEMENT_CHARACTER) < 0);
    if (!hasEscape) {
      return text;
    }
    try (JsonParser parser = FACTORY.createParser(ObjectReadContext.empty(), '"' + text + '"')) {
      return parser.nextStringValue();
    }
  }

  /** Reads a name and its colon. Jackson has other rules for escapes in names than in strings. */
  String readName() {
    String name = readString();
    require(name.length() <= MAX_NAME_LENGTH && tryConsume(':'));
    for (int index = 0; index < name.length(); index++) {
      require(!Character.isSurrogate(name.charAt(index)));
    }
    return name;
  }

  void skipValue() {
    long word = getDigitWord(position);
    int count = countDigits(word);
    int next = getCharacter(word, count);
    if (isShortInteger(word, count) && (next == ',' || next == '}')) {
      position += count;
    } else {
      skipValue(0);
    }
  }

  /** Returns eight bytes. Those past the document are arbitrary. */
  long getWord(int index) {
    return (long) WORD.get(input, index < limit ? index : limit);
  }

  private void skipValue(int depth) {
    switch (peekToken()) {
      case '"' -> skipString();
      case 't', 'f' -> readBoolean();
      case 'n' -> require(tryConsume("null"));
      case '{' -> skipContainer('}', depth + 1);
      case '[' -> skipContainer(']', depth + 1);
      default -> readDouble();
    }
  }

  /** Only a string with an escape or a character outside ASCII must be decoded to be validated. */
  private void skipString() {
    int start = position++;
    long highBits = skipPlainCharacters() & HIGH_BITS;
    if (highBits != 0 || !tryConsumeByte('"')) {
      position = start;
      readString();
    }
  }

  private void skipContainer(char closer, int depth) {
    position++;
    require(depth <= MAX_SKIPPED_DEPTH);
    if (tryConsume(closer)) {
      return;
    }
    do {
      if (closer == '}') {
        readName();
      }
      skipValue(depth);
    } while (tryConsume(','));
    require(tryConsume(closer));
  }

  /**
   * Advances to the next quote, backslash or control character, and returns the OR of the words
   * that it has skipped.
   */
  private long skipPlainCharacters() {
    long allBits = 0;
    for (; position < limit; position += Long.BYTES) {
      long word = getWord(position);
      long borrows =
          ((word ^ ('"' * EACH_BYTE)) - EACH_BYTE)
              | ((word ^ ('\\' * EACH_BYTE)) - EACH_BYTE)
              | (word - ' ' * EACH_BYTE);
      long matches = borrows & ~word & HIGH_BITS;
      if (matches != 0) {
        position += Long.numberOfTrailingZeros(matches) >>> 3;
        return allBits | (word & (matches - 1) & ~matches);
      }
      allBits |= word;
    }
    return allBits;
  }

  private long readIntegerPart() {
    int start = position;
    long digits = appendDigits(0);
    require(position <= start + 1 || input[start] != '0');
    return digits;
  }

  /**
   * Reads one or more digits, and returns the number that they form after {@code prefix}. A loop
   * over single digits would mispredict its end for every number whose length varies.
   */
  private long appendDigits(long prefix) {
    long value = prefix;
    int index = position;
    long word = getDigitWord(index);
    while (countDigits(word) == Long.BYTES && index < limit) {
      value = value * 100_000_000 + convertDigits(word, Long.BYTES);
      index += Long.BYTES;
      word = getDigitWord(index);
    }
    int count = countDigits(word);
    boolean hasDigit = index + count > position;
    position = index + count;
    require(hasDigit);
    return count == 0 ? value : value * POWERS_OF_TEN[count] + convertDigits(word, count);
  }

  /** Returns a word in which each digit is its value. */
  private long getDigitWord(int index) {
    return getWord(index) ^ ('0' * EACH_BYTE);
  }

  private static int getCharacter(long digitWord, int index) {
    return (byte) (digitWord >>> (Byte.SIZE * index)) ^ '0';
  }

  private static int countDigits(long digitWord) {
    return Long.numberOfTrailingZeros(
            ((digitWord + (0x80 - 10) * EACH_BYTE) | digitWord) & HIGH_BITS)
        >>> 3;
  }

  private static boolean isShortInteger(long digitWord, int count) {
    return (count & (Long.BYTES - 1)) != 0 && ((byte) digitWord != 0 || count == 1);
  }

  /** Sums neighbors among the first {@code count} digits, then pairs, then groups of four. */
  private static long convertDigits(long digitWord, int count) {
    long word = ((digitWord << (Long.SIZE - Byte.SIZE * count)) * (1 + (10 << 8))) >>> 8;
    word = ((word & 0x00FF00FF00FF00FFL) * (1 + (100 << 16))) >>> 16;
    return ((word & 0x0000FFFF0000FFFFL) * (1 + (10_000L << 32))) >>> 32;
  }

  /** Reads the exponent, if any, and converts the number from its text. */
  private double finishLongNumber(int start) {
    if (tryConsumeByte('e') || tryConsumeByte('E')) {
      position += peekByte() == '+' || peekByte() == '-' ? 1 : 0;
      appendDigits(0);
    }
    require(position - start <= MAX_NUMBER_LENGTH);
    return hasFailed
        ? 0
        : NumberInput.parseDouble(decodeRange(start, position), /* useFastParser= */ true);
  }

  private String decodeRange(int start, int end) {
    return new Bytes(input, start, end - start).decodeUtf8();
  }

  private boolean tryConsumeByte(char expected) {
    boolean isNext = peekByte() == expected;
    position += isNext ? 1 : 0;
    return isNext;
  }

  private int peekByte() {
    return position < limit ? input[position] : END;
  }
}
