package dev.ebb.cluster.io;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * One process's copy of the cluster's time. It advances with the monotonic clock, and steps only to
 * stay within the leader's {@link Bounds}. Until the first bounds, it is the system's clock. Any
 * thread may read it.
 */
public final class ClusterClock {
  /** Bounds are too early by the delay of their messages, which is usually less than this. */
  private static final long TOLERANCE_MS = 250;

  /** Outlasts the delayed messages that follow a pause of this node or of the leader. */
  private static final long BACKWARD_STEP_DELAY_MS = 5000;

  private static final long UNSET = Long.MIN_VALUE;

  /**
   * A majority of the nodes' system clocks has reached {@code earliestMs}, and a majority has not
   * passed {@code latestMs}.
   */
  public record Bounds(long earliestMs, long latestMs) {}

  private final LongSupplier monotonicNanos;
  private final LongSupplier systemTimeMs;
  private volatile long offsetMs = UNSET;
  private long aheadSinceMs = UNSET;

  public ClusterClock(LongSupplier monotonicNanos, LongSupplier systemTimeMs) {
    this.monotonicNanos = monotonicNanos;
    this.systemTimeMs = systemTimeMs;
  }

  public long getTimeMs() {
    return isSynchronized() ? getMonotonicMs() + offsetMs : getSystemTimeMs();
  }

  /** Returns the time of this machine, which may be wrong by any amount. */
  public long getSystemTimeMs() {
    return systemTimeMs.getAsLong();
  }

  public boolean isSynchronized() {
    return offsetMs != UNSET;
  }

  /** Applies {@code bounds}, which have just arrived. */
  public synchronized void applyBounds(Bounds bounds) {
    long monotonicMs = getMonotonicMs();
    long timeMs = isSynchronized() ? monotonicMs + offsetMs : getSystemTimeMs();
    // Of two clocks that differ, a new process takes the earlier, since that deletes nothing.
    long latestMs = isSynchronized() ? bounds.latestMs : bounds.earliestMs;
    if (timeMs <= latestMs + TOLERANCE_MS) {
      aheadSinceMs = UNSET;
      offsetMs = Math.max(timeMs, bounds.earliestMs) - monotonicMs;
    } else if (isSynchronized() && aheadSinceMs == UNSET) {
      aheadSinceMs = monotonicMs;
    } else if (!isSynchronized() || monotonicMs - aheadSinceMs >= BACKWARD_STEP_DELAY_MS) {
      aheadSinceMs = UNSET;
      offsetMs = latestMs - monotonicMs;
    }
  }

  private long getMonotonicMs() {
    return TimeUnit.NANOSECONDS.toMillis(monotonicNanos.getAsLong());
  }
}
