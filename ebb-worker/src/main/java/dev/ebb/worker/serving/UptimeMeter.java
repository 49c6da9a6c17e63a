package dev.ebb.worker.serving;

import dev.ebb.cluster.io.EventLoop;
import dev.ebb.runtime.eventtime.ProducerTracker;
import java.time.Duration;

/** Tells whether a worker has answered its clients for long enough that none is in a backoff. */
public final class UptimeMeter {
  private static final long RECONNECT_TIMEOUT_NANOS =
      Duration.ofMillis(ProducerTracker.RECONNECT_TIMEOUT_MS).toNanos();

  private final EventLoop loop;
  private long backoffEndNanos;
  private long checkNanos;

  /** {@code startsAfterOutage} is false if no client can have failed to reach the node before. */
  public UptimeMeter(EventLoop loop, boolean startsAfterOutage) {
    this.loop = loop;
    checkNanos = loop.getNanoTime();
    backoffEndNanos = checkNanos + (startsAfterOutage ? RECONNECT_TIMEOUT_NANOS : 0);
  }

  /**
   * Returns whether a client may still be in a backoff from failed attempts to reach the worker.
   */
  public boolean hasRecentOutage() {
    return loop.getNanoTime() - backoffEndNanos < 0;
  }

  /**
   * Call it after each check of the {@link IsolationDetector}. A missed check means a pause.
   * Clients double their backoffs, so their next attempt follows within twice that pause.
   */
  public void recordCheck(boolean isIsolated) {
    long nowNanos = loop.getNanoTime();
    long pauseNanos = nowNanos - checkNanos;
    if (isIsolated || pauseNanos > 2 * IsolationDetector.CHECK_INTERVAL.toNanos()) {
      long backoffNanos =
          isIsolated ? RECONNECT_TIMEOUT_NANOS : Math.min(2 * pauseNanos, RECONNECT_TIMEOUT_NANOS);
      backoffEndNanos = nowNanos + Math.max(backoffNanos, backoffEndNanos - nowNanos);
    }
    checkNanos = nowNanos;
  }
}
