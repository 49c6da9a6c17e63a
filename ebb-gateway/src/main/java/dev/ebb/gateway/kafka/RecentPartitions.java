package dev.ebb.gateway.kafka;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.time.Duration;

/**
 * Counts the partitions that a connection has written in its last one or two seconds of activity.
 */
final class RecentPartitions {
  private static final long PERIOD_NANOS = Duration.ofSeconds(1).toNanos();

  private final IntSet hashes = new IntOpenHashSet();
  private long periodIndex;
  private int previousCount;

  /** Adds a {@link RequestContent#partitionHash}, and returns the count. */
  int addPartition(int partitionHash, long nowNanos) {
    if (nowNanos / PERIOD_NANOS != periodIndex) {
      periodIndex = nowNanos / PERIOD_NANOS;
      previousCount = hashes.size();
      hashes.clear();
    }
    hashes.add(partitionHash);
    return Math.max(previousCount, hashes.size());
  }
}
