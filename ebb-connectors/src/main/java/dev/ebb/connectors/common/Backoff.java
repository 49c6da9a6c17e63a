package dev.ebb.connectors.common;

import dev.ebb.cluster.io.EventLoop;
import java.time.Duration;

/** The exponential delay between the retries of one operation. */
public final class Backoff {
  private static final long MIN_DELAY_NANOS = Duration.ofMillis(50).toNanos();
  private static final long MAX_DELAY_NANOS = Duration.ofSeconds(10).toNanos();

  private final EventLoop loop;
  private long delayNanos;
  private long retryNanos;

  public Backoff(EventLoop loop) {
    this.loop = loop;
    retryNanos = loop.getNanoTime();
  }

  public boolean isWaiting() {
    return loop.getNanoTime() - retryNanos < 0;
  }

  /** Returns the delay, which is random so that the workers do not retry together. */
  public Duration recordFailure() {
    delayNanos = Math.clamp(2 * delayNanos, MIN_DELAY_NANOS, MAX_DELAY_NANOS);
    long randomNanos = loop.getRandom().nextLong(delayNanos / 2, delayNanos);
    retryNanos = loop.getNanoTime() + randomNanos;
    return Duration.ofNanos(randomNanos);
  }

  public void recordSuccess() {
    delayNanos = 0;
  }
}
