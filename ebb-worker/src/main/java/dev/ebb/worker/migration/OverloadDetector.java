package dev.ebb.worker.migration;

import java.time.Duration;

/** Decides at a worker's ticks when to tell the leader that it is falling behind its waves. */
final class OverloadDetector {
  /** A collection or a short stall delays fewer waves, and a move lasts about as long. */
  private static final double MIN_BUSY_INTERVALS = 2.5;

  private static final int TICKS_PER_REPORT = 3;

  /** An overload that outlasts this many ticks has found no relief, and is reported less often. */
  private static final int LASTING_TICK_COUNT = 36;

  private static final int TICKS_PER_LASTING_REPORT = 12;

  private int overloadedTickCount;

  /** {@code busyTime} is the time for which tasks have been runnable without a break. */
  boolean isReportDue(Duration busyTime, Duration flushInterval) {
    if (busyTime.toNanos() < MIN_BUSY_INTERVALS * flushInterval.toNanos()) {
      overloadedTickCount = 0;
      return false;
    }
    int period =
        overloadedTickCount < LASTING_TICK_COUNT ? TICKS_PER_REPORT : TICKS_PER_LASTING_REPORT;
    return overloadedTickCount++ % period == 0;
  }

  boolean isOverloaded() {
    return overloadedTickCount > 0;
  }
}
