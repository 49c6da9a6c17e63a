package dev.ebb.state.format;

/** A Bloom filter that keeps all bits of a key in one word, so a query is one memory access. */
record BloomFilter(long[] words) {
  private static final int MIN_BITS_PER_KEY = 12;
  private static final int PROBE_COUNT = 6;
  private static final int BITS_PER_PROBE = 6;
  private static final int MAX_WORD_COUNT = 1 << 22;

  static BloomFilter create(long maxKeyCount) {
    return new BloomFilter(new long[computeWordCount(maxKeyCount)]);
  }

  void add(long hash) {
    words[(int) hash & (words.length - 1)] |= computeMask(hash);
  }

  boolean mayContain(long hash) {
    long mask = computeMask(hash);
    return (words[(int) hash & (words.length - 1)] & mask) == mask;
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

  private static long computeMask(long hash) {
    long bits = KeyHash.mix(hash);
    long mask = 0;
    for (int probe = 0; probe < PROBE_COUNT; probe++) {
      mask |= 1L << (bits >>> (probe * BITS_PER_PROBE));
    }
    return mask;
  }
}
