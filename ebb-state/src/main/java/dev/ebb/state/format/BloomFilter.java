package dev.ebb.state.format;

import dev.ebb.api.codec.Bytes;

/** A Bloom filter that keeps all bits of a key in one word, so a query is one memory access. */
public record BloomFilter(long[] words) {
  private static final int MIN_BITS_PER_KEY = 12;
  private static final int PROBE_COUNT = 6;
  private static final int BITS_PER_PROBE = 6;
  private static final int MAX_WORD_COUNT = 1 << 19;

  static BloomFilter create(long maxKeyCount) {
    return new BloomFilter(new long[computeWordCount(maxKeyCount)]);
  }

  void add(long hash) {
    words[(int) hash & (words.length - 1)] |= computeMask(hash);
  }

  /** Queries a filter in its stored form. */
  public static boolean mayContain(Bytes words, long hash) {
    int index = (int) hash & (words.length() / Long.BYTES - 1);
    long word = KeyHash.readWord(words.array(), words.offset() + index * Long.BYTES, Long.BYTES);
    long mask = computeMask(hash);
    return (word & mask) == mask;
  }

  /** Returns a filter with the same keys, sized for {@code keyCount}. */
  BloomFilter shrink(long keyCount) {
    long[] folded = new long[Math.min(words.length, computeWordCount(keyCount))];
    for (int index = 0; index < words.length; index++) {
      folded[index & (folded.length - 1)] |= words[index];
    }
    return new BloomFilter(folded);
  }

  /** Returns a power of two, which lets {@link #shrink} fold the words. */
  private static int computeWordCount(long keyCount) {
    int minimum = Math.clamp(keyCount * MIN_BITS_PER_KEY / Long.SIZE + 1, 1, MAX_WORD_COUNT);
    return Integer.highestOneBit(2 * minimum - 1);
  }

  /** Returns the bits that {@code hash} sets in the word that its low bits select. */
  public static long computeMask(long hash) {
    long bits = KeyHash.mix(hash);
    long mask = 0;
    for (int probe = 0; probe < PROBE_COUNT; probe++) {
      mask |= 1L << (bits >>> (probe * BITS_PER_PROBE));
    }
    return mask;
  }
}
