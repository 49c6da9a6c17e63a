package dev.ebb.runtime.keyed;

import java.time.Duration;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The time to live of one state descriptor, which may have none, and the clock of its entries. */
final class Ttl {
  private final ExpiryClock clock;
  private final LongSupplier writeClock;
  private final long ttlMs;
  private long lastDeadlineMs;

  Ttl(ExpiryClock clock, LongSupplier writeClock, @Nullable Duration ttl) {
    this.clock = clock;
    this.writeClock = writeClock;
    ttlMs = ttl == null ? 0 : ttl.toMillis();
  }

  boolean isSet() {
    return ttlMs > 0;
  }

  /** See {@link ExpiryClock#getTimeMs}. */
  long getNowMs() {
    return clock.getTimeMs();
  }

  /** Returns the deadline of a write. Without a time to live, an entry keeps {@code previousMs}. */
  long createDeadline(long previousMs) {
    if (!isSet()) {
      return previousMs;
    }
    long deadlineMs = Math.min(writeClock.getAsLong() + ttlMs, Deadlines.NEVER);
    if (deadlineMs != lastDeadlineMs) {
      lastDeadlineMs = deadlineMs;
      clock.addDeadline(deadlineMs, ttlMs);
    }
    return deadlineMs;
  }
}
