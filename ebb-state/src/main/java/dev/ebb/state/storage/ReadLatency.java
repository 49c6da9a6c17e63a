package dev.ebb.state.storage;

import java.time.Duration;

/** The smoothed latency of one source of blocks, and its variation, as TCP estimates them. */
final class ReadLatency {
  private static final double GAIN = 1.0 / 16;
  private static final long FAILURE_NANOS = Duration.ofMillis(500).toNanos();
  private static final long MIN_HEDGE_DELAY_NANOS = Duration.ofMillis(20).toNanos();

  /** The estimate of an unused source halves in this time, so that it is tried again. */
  private static final long HALF_LIFE_NANOS = Duration.ofSeconds(2).toNanos();

  /** A longer range measures the bandwidth. */
  private static final int MAX_SAMPLE_BYTES = 64 << 10;

  private double meanNanos;
  private double deviationNanos;
  private long lastSampleNanos;
  private boolean hasFailed;

  void recordSuccess(int byteCount, long startNanos, long nowNanos) {
    if (byteCount > MAX_SAMPLE_BYTES) {
      return;
    }
    double errorNanos = Math.min(nowNanos - startNanos, FAILURE_NANOS) - meanNanos;
    meanNanos += GAIN * errorNanos;
    deviationNanos += GAIN * (Math.abs(errorNanos) - deviationNanos);
    lastSampleNanos = nowNanos;
    hasFailed = false;
  }

  void recordFailure(long nowNanos) {
    lastSampleNanos = nowNanos;
    hasFailed = true;
  }

  double getExpectedNanos(long nowNanos) {
    int halfLifeCount = Math.clamp((nowNanos - lastSampleNanos) / HALF_LIFE_NANOS, 0, Long.SIZE);
    return Math.scalb(hasFailed ? FAILURE_NANOS : meanNanos, -halfLifeCount);
  }

  /** Returns the time after which a read has probably stalled. */
  long getHedgeDelayNanos() {
    return Math.max((long) (meanNanos + 4 * deviationNanos), MIN_HEDGE_DELAY_NANOS);
  }
}
