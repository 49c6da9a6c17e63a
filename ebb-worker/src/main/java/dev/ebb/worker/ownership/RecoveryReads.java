package dev.ebb.worker.ownership;

import dev.ebb.log.recovery.PrefetchBudget;
import dev.ebb.log.recovery.RecoveryConnections;

/**
 * What the log reads of a worker's recoveries share. Reading is faster than replaying, so no read
 * starts while the tasks have many records still to replay.
 */
final class RecoveryReads {
  private static final long MAX_PREFETCHED_BYTES = 64 << 20;
  private static final long MAX_UNREPLAYED_BYTES = 64 << 20;

  private final RecoveryConnections connections;
  private final PrefetchBudget prefetchBudget = new PrefetchBudget(MAX_PREFETCHED_BYTES);
  private long unreplayedBytes;

  RecoveryReads(RecoveryConnections connections) {
    this.connections = connections;
  }

  RecoveryConnections getConnections() {
    return connections;
  }

  PrefetchBudget getPrefetchBudget() {
    return prefetchBudget;
  }

  /** {@code byteCount} is negative for records that no longer count. */
  void addUnreplayedBytes(long byteCount) {
    unreplayedBytes += byteCount;
    connections.setPaused(unreplayedBytes > MAX_UNREPLAYED_BYTES);
  }
}
