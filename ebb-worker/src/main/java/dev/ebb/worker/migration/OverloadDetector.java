package dev.ebb.worker.migration;

import java.time.Duration;

/**
 * Decides at each tick whether a worker should shed tasks: its inputs queue for the CPU, and its
 * loop has been nearly saturated for longer than a move takes to pay off.
 */
final class OverloadDetector {
  /** Above this, the usual variation of a machine's speed builds a queue. */
  private static final double HIGH_LOAD = 0.85;

  /** The busy time above {@link #HIGH_LOAD}: 0.3 s of saturation, or 0.9 s at a load of 0.9. */
  private static final long MAX_EXCESS_NANOS = Duration.ofMillis(45).toNanos();

  /** A longer gap between two ticks is a pause, which says nothing about the time after it. */
  private static final int MAX_COUNTED_INTERVALS = 2;

  private long lastNanos;
  private long lastBusyNanos;
  private long excessNanos;

  OverloadDetector(long nowNanos, long busyNanos) {
    lastNanos = nowNanos;
    lastBusyNanos = busyNanos;
  }

  /**
   * Returns whether to report an overload. The next report needs as much evidence again.
   *
   * @param busyNanos the loop's cumulative busy time
   * @param queueDelay how long the oldest runnable block has waited
   */
  boolean checkLoad(long nowNanos, long busyNanos, Duration queueDelay, Duration flushInterval) {
    long elapsedNanos = Math.max(1, nowNanos - lastNanos);
    double load = Math.min(1, (double) (busyNanos - lastBusyNanos) / elapsedNanos);
    lastNanos = nowNanos;
    lastBusyNanos = busyNanos;
    long countedNanos = Math.min(elapsedNanos, MAX_COUNTED_INTERVALS * flushInterval.toNanos());
    excessNanos =
        Math.clamp(excessNanos + (long) ((load - HIGH_LOAD) * countedNanos), 0, MAX_EXCESS_NANOS);
    if (excessNanos < MAX_EXCESS_NANOS || queueDelay.compareTo(flushInterval.dividedBy(2)) < 0) {
      return false;
    }
    excessNanos = 0;
    return true;
  }
}
