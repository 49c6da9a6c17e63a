package dev.ebb.coordinator;

import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.metadata.Command.RecordUsage;
import dev.ebb.coordinator.state.ClusterState;

/**
 * Adds up the allocated worker time. A follower counts on from the leader's last record, so an
 * election loses none of it, and the time during which the cluster is stopped is not counted.
 */
final class UsageMeter {
  private final EventLoop loop;
  private RecordUsage recorded = new RecordUsage(0, 0);
  private double workerMillis;
  private int maxMigrationPauseMs;
  private int workerCount;
  private long updateNanos;

  UsageMeter(EventLoop loop) {
    this.loop = loop;
  }

  /** Follows a change of {@code state}. */
  void update(ClusterState state, boolean isLeader) {
    accumulate();
    workerCount = state.getMembership().getAllocatedNodes().size();
    if (!state.getUsage().equals(recorded)) {
      recorded = state.getUsage();
      workerMillis = Math.max(isLeader ? workerMillis : 0, (double) recorded.workerMillis());
      recordMigrationPause(recorded.maxMigrationPauseMs());
    }
  }

  /** Returns whether {@code pauseMs} is a new maximum. */
  boolean recordMigrationPause(int pauseMs) {
    boolean isLongest = pauseMs > maxMigrationPauseMs;
    maxMigrationPauseMs = Math.max(maxMigrationPauseMs, pauseMs);
    return isLongest;
  }

  RecordUsage getTotals() {
    accumulate();
    return new RecordUsage((long) workerMillis, maxMigrationPauseMs);
  }

  private void accumulate() {
    long nowNanos = loop.getNanoTime();
    workerMillis += workerCount * ((nowNanos - updateNanos) / 1e6);
    updateNanos = nowNanos;
  }
}
