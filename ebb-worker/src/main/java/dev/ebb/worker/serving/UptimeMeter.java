package dev.ebb.worker.serving;

import dev.ebb.cluster.io.EventLoop;
import java.time.Duration;

/** Measures for how long a worker has answered its clients without an interruption. */
public final class UptimeMeter {
  private final EventLoop loop;
  private long startNanos;
  private long checkNanos;

  public UptimeMeter(EventLoop loop) {
    this.loop = loop;
    startNanos = loop.getNanoTime();
    checkNanos = startNanos;
  }

  public long getUptimeMs() {
    return Duration.ofNanos(loop.getNanoTime() - startNanos).toMillis();
  }

  /** Call it after each check of the {@link IsolationDetector}. A missed check means a pause. */
  public void recordCheck(boolean isIsolated) {
    long nowNanos = loop.getNanoTime();
    if (isIsolated || nowNanos - checkNanos > 2 * IsolationDetector.CHECK_INTERVAL.toNanos()) {
      startNanos = nowNanos;
    }
    checkNanos = nowNanos;
  }
}
