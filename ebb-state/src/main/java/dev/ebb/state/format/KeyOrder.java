package dev.ebb.state.format;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Encoder;

/**
 * The hash by which runs are sorted, which is part of the stored format. It keeps together what is
 * read together: the keys with one first byte, and within those each <em>sequence</em>, whose keys
 * differ only in a final variable-length integer. A sequence is in the order of those numbers.
 */
public final class KeyOrder {
  private static final int LOW_BIT_COUNT = Long.SIZE - Byte.SIZE;
  private static final long LOW_MASK = (1L << LOW_BIT_COUNT) - 1;
  private static final int DIGIT_BIT_COUNT = 7;
  private static final int MAX_NUMBER_BYTES = LOW_BIT_COUNT / DIGIT_BIT_COUNT;

  /** A key with its hash. Keys of equal hashes are ordered by their bytes. */
  public record HashedKey(long hash, Bytes bytes) implements Comparable<HashedKey> {
    public HashedKey(Bytes bytes) {
      this(computeHash(bytes.array(), bytes.offset(), bytes.length()), bytes);
    }

    @Override
    public int compareTo(HashedKey other) {
      return hash != other.hash
          ? Long.compare(hash, other.hash)
          : bytes.toByteBuffer().compareTo(other.bytes.toByteBuffer());
    }
  }

  private KeyOrder() {}

  public static boolean hasPrefix(Bytes key, Bytes prefix) {
    return key.length() >= prefix.length()
        && prefix.equals(new Bytes(key.array(), key.offset(), prefix.length()));
  }

  /** Returns a lower bound of the hashes of the keys with the non-empty {@code prefix}. */
  public static long getMinHash(Bytes prefix) {
    return (long) prefix.array()[prefix.offset()] << LOW_BIT_COUNT;
  }

  /** Returns an upper bound of the hashes of the keys with the non-empty {@code prefix}. */
  public static long getMaxHash(Bytes prefix) {
    return getMinHash(prefix) | LOW_MASK;
  }

  /** Returns the first byte of the keys with {@code hash}, unsigned. */
  public static int getFirstByte(long hash) {
    return (int) (hash >>> LOW_BIT_COUNT);
  }

  public static long computeHash(Encoder key) {
    return computeHash(key.getArray(), 0, key.getSize());
  }

  public static long computeHash(byte[] key, int offset, int length) {
    if (length == 0) {
      return 0;
    }
    int prefixLength = getPrefixLength(key, offset, length);
    long prefixHash = KeyHash.compute(key, offset, prefixLength, KeyHash.RUN_SEED);
    long number = readNumber(key, offset + prefixLength, offset + length);
    return ((long) key[offset] << LOW_BIT_COUNT) | ((prefixHash + number) & LOW_MASK);
  }

  /**
   * Sets {@code neighbor} to the key of the same sequence whose number is greater by {@code
   * distance}, and returns whether there is one.
   */
  public static boolean selectNeighbor(Encoder key, int distance, Encoder neighbor) {
    int prefixLength = getPrefixLength(key.getArray(), 0, key.getSize());
    long number = readNumber(key.getArray(), prefixLength, key.getSize()) + distance;
    neighbor.clear();
    neighbor.writeRaw(key.getArray(), 0, prefixLength);
    neighbor.writeVarLong(number);
    return prefixLength < key.getSize() && number >= 0;
  }

  /** Returns the length without the final number, to which the first byte never belongs. */
  private static int getPrefixLength(byte[] key, int offset, int length) {
    if (length < 2 || key[offset + length - 1] < 0) {
      return length;
    }
    int prefixLength = length - 1;
    int minLength = Math.max(1, length - MAX_NUMBER_BYTES);
    while (prefixLength > minLength && key[offset + prefixLength - 1] < 0) {
      prefixLength--;
    }
    return prefixLength;
  }

  private static long readNumber(byte[] key, int start, int end) {
    long number = 0;
    for (int index = end - 1; index >= start; index--) {
      number = (number << DIGIT_BIT_COUNT) | (key[index] & Byte.MAX_VALUE);
    }
    return number;
  }
}
