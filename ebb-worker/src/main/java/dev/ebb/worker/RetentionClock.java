package dev.ebb.worker;

import java.util.ArrayDeque;

/**
 * A wall clock for decisions that delete data. It ignores a forward jump until the jump has lasted
 * for the retention in question, by when everything from before the jump has expired anyway.
 */
final class RetentionClock {
  /** A smaller step extends the last period, so that jitter and drift add few periods. */
  private static final long MIN_JUMP_MS = 1000;

  /** Until {@code endMs}, the wall clock was {@code offsetMs} ahead of the monotonic clock. */
  private record Period(long offsetMs, long endMs) {}

  /** Ascending in both fields. */
  private final ArrayDeque<Period> periods = new ArrayDeque<>();

  void addSample(long wallTimeMs, long monotonicTimeMs) {
    long offsetMs = wallTimeMs - monotonicTimeMs;
    while (!periods.isEmpty() && periods.getLast().offsetMs > offsetMs - MIN_JUMP_MS) {
      offsetMs = Math.min(offsetMs, periods.removeLast().offsetMs);
    }
    periods.add(new Period(offsetMs, monotonicTimeMs));
  }

  /** Returns the time of the last sample, without the forward jumps of {@code retentionMs}. */
  long getTimeMs(long retentionMs) {
    long monotonicTimeMs = periods.getLast().endMs;
    return monotonicTimeMs
        + periods.stream()
            .filter(period -> monotonicTimeMs - period.endMs <= retentionMs)
            .findFirst()
            .orElseThrow()
            .offsetMs;
  }
}
