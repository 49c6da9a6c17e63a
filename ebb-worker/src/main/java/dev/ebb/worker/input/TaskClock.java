package dev.ebb.worker.input;

/**
 * A task's time, which follows the cluster's time but never goes back. If it is ahead, because most
 * clocks have jumped back or the task comes from another machine, it runs slower until the two
 * meet. Standing still would block the timers for the whole difference.
 */
final class TaskClock {
  private static final double SLOW_RATE = 0.9;

  /** The clock is read at every flush, so a longer step is a jump or a pause. */
  private static final long MAX_STEP_MS = 1000;

  private double timeMs;
  private long lastWallTimeMs = Long.MAX_VALUE;

  /** Returns the task's time at {@code wallTimeMs}, which is at least {@code minTimeMs}. */
  long readTimeMs(long wallTimeMs, long minTimeMs) {
    long stepMs = Math.clamp(wallTimeMs - lastWallTimeMs, 0, MAX_STEP_MS);
    lastWallTimeMs = wallTimeMs;
    timeMs =
        Math.max(timeMs + SLOW_RATE * (double) stepMs, (double) Math.max(wallTimeMs, minTimeMs));
    return (long) timeMs;
  }
}
