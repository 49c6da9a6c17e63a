package dev.ebb.gateway.handler;

import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Chooses how long a producer pauses after a refusal. It resends the refused bytes, and receiving
 * them again takes the CPU from the admitted ones. So a saturated worker spaces all retries out to
 * a fixed rate. See journal/decisions/ingress-congestion.md.
 */
final class RetryThrottle {
  /** Short, because it pauses all partitions of the connection; a refused batch backs off too. */
  private static final long MIN_PAUSE_NANOS = Duration.ofMillis(20).toNanos();

  /** A watermark waits for a refused producer for at least 2 s. */
  private static final long MAX_PAUSE_NANOS = Duration.ofMillis(1500).toNanos();

  /** 2 MB/s, which takes a few percent of a core. */
  private static final long NANOS_PER_REFUSED_BYTE = 500;

  private final LongSupplier clock;
  private final BooleanSupplier isSaturated;
  private long lastRetryNanos;

  RetryThrottle(LongSupplier clock, BooleanSupplier isSaturated) {
    this.clock = clock;
    this.isSaturated = isSaturated;
    lastRetryNanos = clock.getAsLong();
  }

  /** Returns the pause before the retry of {@code refusedBytes}, which follows all earlier ones. */
  int scheduleRetryMs(long refusedBytes) {
    long nowNanos = clock.getAsLong();
    long pauseNanos = 0;
    if (isSaturated.getAsBoolean()) {
      long queuedNanos = Math.max(0, lastRetryNanos - nowNanos);
      pauseNanos = Math.min(queuedNanos + refusedBytes * NANOS_PER_REFUSED_BYTE, MAX_PAUSE_NANOS);
      lastRetryNanos = nowNanos + pauseNanos;
    }
    return (int) Duration.ofNanos(Math.max(pauseNanos, MIN_PAUSE_NANOS)).toMillis();
  }
}
