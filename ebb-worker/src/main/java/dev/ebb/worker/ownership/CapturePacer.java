package dev.ebb.worker.ownership;

import java.time.Duration;

/**
 * Spreads the captures of a checkpoint round over time. In a row, they saturated a busy worker for
 * over a second: see journal/decisions/load-shedding.md.
 */
final class CapturePacer {
  /**
   * With its sorting, working set and garbage, a captured byte costs a small VM about 25 ns. This
   * keeps that to a twentieth of its core.
   */
  private static final double MAX_PAUSE_NANOS_PER_BYTE = 500;

  /** The part of the time since the previous round over which the captures may spread. */
  private static final double MAX_SPREAD_SHARE = 0.2;

  private static final long MIN_PAUSE_NANOS = Duration.ofMillis(50).toNanos();

  private double pauseNanosPerByte;
  private long nextCaptureNanos;

  void startRound(long nowNanos, long intervalNanos, long totalBytes) {
    pauseNanosPerByte =
        Math.min(
            MAX_PAUSE_NANOS_PER_BYTE, MAX_SPREAD_SHARE * intervalNanos / Math.max(totalBytes, 1));
    nextCaptureNanos = nowNanos;
  }

  void recordCapture(long byteCount) {
    nextCaptureNanos += (long) (pauseNanosPerByte * byteCount);
  }

  /** Ends the pauses of this round. */
  void stopPausing(long nowNanos) {
    pauseNanosPerByte = 0;
    nextCaptureNanos = nowNanos;
  }

  boolean isCaptureDue(long nowNanos) {
    return nextCaptureNanos - nowNanos <= MIN_PAUSE_NANOS;
  }
}
