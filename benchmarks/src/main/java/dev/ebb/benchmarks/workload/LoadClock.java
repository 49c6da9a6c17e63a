package dev.ebb.benchmarks.workload;

import java.time.Duration;
import java.time.Instant;

/**
 * The time since the start of the load. It reads the wall clock once, so that machines can share a
 * start time, and is monotonic afterwards.
 */
public final class LoadClock {
  private final long startNanos;

  public LoadClock(Instant startTime) {
    startNanos = System.nanoTime() + Duration.between(Instant.now(), startTime).toNanos();
  }

  /** Returns the elapsed time, which is negative before the start. */
  public long getMicros() {
    return Math.floorDiv(System.nanoTime() - startNanos, 1_000);
  }

  public long getMillis() {
    return Math.floorDiv(getMicros(), 1_000);
  }

  public void sleepUntil(long millis) throws InterruptedException {
    long remainingMicros = millis * 1_000 - getMicros();
    // A sleep of zero yields the CPU, which keeps a late generator on a busy machine late.
    if (remainingMicros > 0) {
      Thread.sleep(Duration.ofNanos(remainingMicros * 1_000));
    }
  }
}
