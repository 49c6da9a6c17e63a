package dev.ebb.runtime.keyed;

import dev.ebb.api.codec.Codecs;
import dev.ebb.api.codec.Encoder;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * Counts the deadlines of the current key's mappings that have not passed, without a write when one
 * passes. It is a radix tree over time, whose nodes expire with their last deadline. A node has a
 * pair of ints for each child: its number within the node, and the count of its deadlines.
 */
final class DeadlineCounts {
  private static final int BITS_PER_LEVEL = 8;
  private static final int ROOT_LEVEL = 3;
  private static final int PAIR_BYTES = 2 * Integer.BYTES;

  private final KeyedTable table;
  private final int section;
  private final Encoder node = new Encoder();

  DeadlineCounts(KeyedTable table, int section) {
    this.table = table;
    this.section = section;
  }

  /** Adds {@code difference} to the count of {@code deadlineMs}, which is after {@code nowMs}. */
  void addCount(long deadlineMs, int difference, long nowMs) {
    for (int level = 0; level <= ROOT_LEVEL; level++) {
      TaskState selected = readNode(level, deadlineMs, nowMs);
      int child = getChild(level, deadlineMs);
      int pair = findPair(child);
      if (pair < 0) {
        // Only the root outlives many of its children.
        removePairsBefore(level == ROOT_LEVEL ? getChild(level, nowMs) : 0);
        node.writeInt(child);
        node.writeInt(difference);
      } else {
        ByteBuffer pairs = wrapNode();
        pairs.putInt(pair + Integer.BYTES, pairs.getInt(pair + Integer.BYTES) + difference);
        if (difference < 0) {
          removePairsBefore(0);
        }
      }
      if (node.getSize() == Deadlines.BYTES) {
        selected.remove();
      } else {
        Deadlines.setDeadline(
            node, Math.max(Deadlines.readDeadline(node.getArray(), 0), deadlineMs));
        selected.putRaw(node.getArray(), node.getSize());
      }
    }
  }

  /** Sums the children after the path to {@code nowMs}. Those on it also count passed deadlines. */
  int countAfter(long nowMs) {
    int count = 0;
    for (int level = 0; level <= ROOT_LEVEL; level++) {
      readNode(level, nowMs, nowMs);
      ByteBuffer pairs = wrapNode();
      for (int pair = Deadlines.BYTES; pair < node.getSize(); pair += PAIR_BYTES) {
        if (pairs.getInt(pair) > getChild(level, nowMs)) {
          count += pairs.getInt(pair + Integer.BYTES);
        }
      }
    }
    return count;
  }

  private TaskState readNode(int level, long timeMs, long nowMs) {
    long number = level == ROOT_LEVEL ? 0 : timeMs >>> (BITS_PER_LEVEL * (level + 1));
    TaskState selected = table.select(section, Codecs.LONG, number * (ROOT_LEVEL + 1) + level);
    if (!selected.readInto(node) || Deadlines.readDeadline(node.getArray(), 0) <= nowMs) {
      node.clear();
      Deadlines.appendDeadline(0, node);
    }
    return selected;
  }

  private static int getChild(int level, long timeMs) {
    int number = (int) (timeMs >>> (BITS_PER_LEVEL * level));
    return level == ROOT_LEVEL ? number : number & ((1 << BITS_PER_LEVEL) - 1);
  }

  /** Starts at the end, where the latest deadlines are. */
  private int findPair(int child) {
    ByteBuffer pairs = wrapNode();
    for (int pair = node.getSize() - PAIR_BYTES; pair >= Deadlines.BYTES; pair -= PAIR_BYTES) {
      if (pairs.getInt(pair) == child) {
        return pair;
      }
    }
    return -1;
  }

  /** Also removes the children without a count. */
  private void removePairsBefore(int firstChild) {
    ByteBuffer pairs = wrapNode();
    int target = Deadlines.BYTES;
    for (int pair = Deadlines.BYTES; pair < node.getSize(); pair += PAIR_BYTES) {
      if (pairs.getInt(pair) >= firstChild && pairs.getInt(pair + Integer.BYTES) != 0) {
        pairs.putLong(target, pairs.getLong(pair));
        target += PAIR_BYTES;
      }
    }
    node.truncate(target);
  }

  private ByteBuffer wrapNode() {
    return ByteBuffer.wrap(node.getArray()).order(ByteOrder.LITTLE_ENDIAN);
  }
}
