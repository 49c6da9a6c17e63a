package dev.ebb.runtime.keyed;

import dev.ebb.api.codec.Codecs;
import dev.ebb.api.codec.Encoder;

/**
 * An ordered set of times in a store that cannot scan: a radix tree whose nodes are 64-bit maps of
 * their non-empty children. Most changes touch one node, and a search reads one per level.
 */
record StoredTimeSet(TaskState state, int table) {
  private static final int BITS_PER_LEVEL = 6;
  private static final int LEVEL_COUNT = 8;

  /** The latest time that the set can hold, in the year 10889. */
  static final long MAX_TIME_MS = (1L << (BITS_PER_LEVEL * LEVEL_COUNT)) - 1;

  void add(long timeMs) {
    long child = timeMs;
    for (int level = 0; level < LEVEL_COUNT; level++) {
      long node = child >>> BITS_PER_LEVEL;
      long children = selectNode(level, node).getOrDefault(Codecs.LONG, 0L);
      state.put(Codecs.LONG, children | getBit(child));
      if (children != 0) {
        return;
      }
      child = node;
    }
  }

  void remove(long timeMs) {
    long child = timeMs;
    for (int level = 0; level < LEVEL_COUNT; level++) {
      long node = child >>> BITS_PER_LEVEL;
      long children = selectNode(level, node).getExisting(Codecs.LONG) & ~getBit(child);
      if (children != 0) {
        state.put(Codecs.LONG, children);
        return;
      }
      state.remove();
      child = node;
    }
  }

  /**
   * Returns the earliest time, or {@link Long#MAX_VALUE} if the set is empty. The search starts at
   * {@code lowerBoundMs}, before which the set has no time.
   */
  long findFirst(long lowerBoundMs) {
    long node = Math.min(lowerBoundMs, MAX_TIME_MS);
    long children = 0;
    int level = -1;
    while (children == 0) {
      if (++level == LEVEL_COUNT) {
        return Long.MAX_VALUE;
      }
      node >>>= BITS_PER_LEVEL;
      children = selectNode(level, node).getOrDefault(Codecs.LONG, 0L);
    }
    while (true) {
      node = (node << BITS_PER_LEVEL) | Long.numberOfTrailingZeros(children);
      if (--level < 0) {
        return node;
      }
      children = selectNode(level, node).getExisting(Codecs.LONG);
    }
  }

  private static long getBit(long child) {
    return 1L << (child & (Long.SIZE - 1));
  }

  private TaskState selectNode(int level, long node) {
    Encoder key = state.beginKey(table);
    key.writeByte(level);
    key.writeVarLong(node);
    return state;
  }
}
