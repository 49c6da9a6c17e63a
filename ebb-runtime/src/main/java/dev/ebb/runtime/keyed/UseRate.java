package dev.ebb.runtime.keyed;

/** Tells whether enough of the recent batches' keys have used something to prefetch it for all. */
final class UseRate {
  /** A prefetch costs about this many times less than the cache misses that it can prevent. */
  private static final int PAYOFF_RATIO = 8;

  private static final int HALF_LIFE_KEY_COUNT = 1 << 12;

  private long keyTotal;
  private long useTotal;

  void addKeys(int keyCount) {
    if (keyTotal > HALF_LIFE_KEY_COUNT) {
      keyTotal /= 2;
      useTotal /= 2;
    }
    keyTotal += keyCount;
  }

  void addUse() {
    useTotal++;
  }

  boolean isFrequent() {
    return useTotal * PAYOFF_RATIO >= keyTotal;
  }
}
