package dev.ebb.worker.task;

import java.time.Duration;
import java.util.function.IntSupplier;
import java.util.function.Supplier;

/**
 * The current durations of a wave.
 *
 * @param promptDepth the number of chains on the longest path that must meet the latency limit
 */
public record WaveTiming(Supplier<Duration> flushInterval, IntSupplier promptDepth) {
  /** A record can meet the timeout in each chain, so the chains share this many intervals. */
  private static final int TIMEOUT_INTERVAL_COUNT = 2;

  /** Bounds the timeout by two thirds of an interval, so that it ends before the next wave. */
  private static final int MIN_DEPTH = 3;

  /** The planner allows a deeper pipeline a third of an interval for each timeout. */
  private static final int MAX_DEPTH = 6;

  long getIntervalNanos() {
    return flushInterval.get().toNanos();
  }

  /** Returns the longest time for which the first input of a wave waits for the others. */
  long getTimeoutNanos() {
    return TIMEOUT_INTERVAL_COUNT
        * getIntervalNanos()
        / Math.clamp(promptDepth.getAsInt(), MIN_DEPTH, MAX_DEPTH);
  }
}
