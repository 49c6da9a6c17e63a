package dev.ebb.coordinator;

import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.metadata.Command;
import dev.ebb.coordinator.state.ClusterState;
import dev.ebb.coordinator.state.RetentionClock;
import java.util.concurrent.TimeUnit;

/** Advances the {@link RetentionClock} during one term, by the slowest of the workers' clocks. */
final class ClockRecorder {
  /** Below the period of a worker's samples, so that each of its rounds advances the clock. */
  private static final long MIN_INTERVAL_MS = 1000;

  private final EventLoop loop;
  private final Proposer proposer;
  private final long startNanos;
  private final long startUptimeMs;
  private long nextRecordUptimeMs;
  private long minOffsetMs = Long.MAX_VALUE;

  ClockRecorder(EventLoop loop, ClusterState state, Proposer proposer) {
    this.loop = loop;
    this.proposer = proposer;
    startNanos = loop.getNanoTime();
    startUptimeMs = state.getRetentionClock().getUptimeMs();
  }

  /** Adds a worker's {@code wallTimeMs}. A delayed sample can only make deletions later. */
  void addSample(long wallTimeMs) {
    long uptimeMs = startUptimeMs + TimeUnit.NANOSECONDS.toMillis(loop.getNanoTime() - startNanos);
    minOffsetMs = Math.min(minOffsetMs, wallTimeMs - uptimeMs);
    if (uptimeMs >= nextRecordUptimeMs) {
      proposer.propose(new Command.RecordClock(uptimeMs, minOffsetMs));
      nextRecordUptimeMs = uptimeMs + MIN_INTERVAL_MS;
      minOffsetMs = Long.MAX_VALUE;
    }
  }
}
