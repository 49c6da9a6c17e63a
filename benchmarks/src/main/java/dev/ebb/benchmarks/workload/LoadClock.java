package dev.ebb.benchmarks.workload;

import java.time.Duration;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * The time since the start of the load. It reads the wall clock once, so that machines can share a
 * start time, and is monotonic afterwards. Slowing it down lowers the rate, and changes no record.
 */
public final class LoadClock {
  /** An interval of constant speed, which starts at {@code startMicros} on this clock. */
  private record Segment(
      long startNanos, long startMicros, double speed, @Nullable Segment previous) {
    long getMicrosAt(long nanos) {
      return startMicros + (long) Math.floor((nanos - startNanos) * speed / 1e3);
    }
  }

  /** Bounds how much too late a sleeper wakes when the clock speeds up. */
  private static final double MIN_SLEEP_SPEED = 0.1;

  private volatile Segment segment;

  public LoadClock(Instant startTime) {
    long startNanos = System.nanoTime() + Duration.between(Instant.now(), startTime).toNanos();
    segment = new Segment(startNanos, 0, 1, null);
  }

  /** Returns the elapsed time, which is negative before the start. */
  public long getMicros() {
    return segment.getMicrosAt(System.nanoTime());
  }

  public long getMillis() {
    return Math.floorDiv(getMicros(), 1_000);
  }

  /** Sets this clock's speed relative to real time. A {@code speed} of 0 pauses the load. */
  public synchronized void setSpeed(double speed) {
    long nanos = System.nanoTime();
    segment = new Segment(nanos, segment.getMicrosAt(nanos), speed, segment);
  }

  /** Returns the {@link System#nanoTime} at which this clock reached {@code millis}. */
  public long getNanoTimeAt(long millis) {
    Segment found = segment;
    while (found.previous() != null
        && (found.speed() == 0 || found.startMicros() >= millis * 1_000)) {
      found = found.previous();
    }
    return found.startNanos()
        + (long) ((millis * 1_000 - found.startMicros()) * 1e3 / found.speed());
  }

  public void sleepUntil(long millis) throws InterruptedException {
    long remainingMicros;
    // A sleep of zero yields the CPU, which keeps a late generator on a busy machine late.
    while ((remainingMicros = millis * 1_000 - getMicros()) > 0) {
      double speed = Math.max(MIN_SLEEP_SPEED, segment.speed());
      Thread.sleep(Duration.ofNanos((long) (remainingMicros * 1e3 / speed)));
    }
  }
}
