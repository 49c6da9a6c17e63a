package dev.ebb.json;

import org.jspecify.annotations.Nullable;

/**
 * Bytes that documents repeat, such as {@code ,"seq":}. They are compared a word at a time.
 *
 * @param rest the bytes after the first two words, if {@code length} exceeds them
 */
record Literal(
    long low, long lowMask, long high, long highMask, @Nullable Literal rest, int length) {
  private static final int PART_BYTES = 2 * Long.BYTES;

  static Literal ofRange(JsonScanner scanner, int start, int end) {
    int length = end - start;
    long lowMask = createMask(length);
    long highMask = createMask(Math.max(length - Long.BYTES, 0));
    return new Literal(
        scanner.getWord(start) & lowMask,
        lowMask,
        scanner.getWord(start + Long.BYTES) & highMask,
        highMask,
        length > PART_BYTES ? ofRange(scanner, start + PART_BYTES, end) : null,
        length);
  }

  boolean isNext(JsonScanner scanner) {
    return matches(scanner, scanner.getPosition());
  }

  /** Fails {@code scanner} unless these bytes are next, and returns it. */
  JsonScanner consumeFrom(JsonScanner scanner) {
    scanner.require(isNext(scanner));
    scanner.skipBytes(length);
    return scanner;
  }

  private boolean matches(JsonScanner scanner, int start) {
    return (scanner.getWord(start) & lowMask) == low
        && (highMask == 0 || (scanner.getWord(start + Long.BYTES) & highMask) == high)
        && (rest == null || rest.matches(scanner, start + PART_BYTES));
  }

  private static long createMask(int byteCount) {
    return byteCount >= Long.BYTES ? -1 : ~(-1L << (byteCount * Byte.SIZE));
  }
}
