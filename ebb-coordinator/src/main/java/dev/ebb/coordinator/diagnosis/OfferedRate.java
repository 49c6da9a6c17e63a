package dev.ebb.coordinator.diagnosis;

import java.util.ArrayDeque;

/** One task's records per second of the time in which its producers have created them. */
final class OfferedRate {
  private static final long WINDOW_MS = 5000;
  private static final long MIN_WINDOW_MS = 1000;

  /** A shorter time without records can be chance. */
  private static final long MIN_GAP_MS = 2000;

  private record Interval(double recordCount, long durationMs) {}

  private final ArrayDeque<Interval> intervals = new ArrayDeque<>();

  /** The records that a gap was expected to have, and that have not arrived yet. */
  private double deferredRecordCount;

  OfferedRate copy() {
    var copy = new OfferedRate();
    copy.intervals.addAll(intervals);
    copy.deferredRecordCount = deferredRecordCount;
    return copy;
  }

  /**
   * Adds the records of the next {@code durationMs}. A producer whose buffer is full creates its
   * records late, so their timestamps show a gap and then a burst, which this evens out.
   *
   * @param mayBeBlocked whether the producers had a backlog
   */
  void addRecords(long recordCount, long durationMs, boolean mayBeBlocked) {
    double recordsPerMs = computeRate() / 1e3;
    double excessCount = recordCount - recordsPerMs * durationMs;
    double correction = 0;
    if (excessCount > 0) {
      correction = -Math.min(excessCount, deferredRecordCount);
    } else if (mayBeBlocked && -excessCount > recordsPerMs * MIN_GAP_MS) {
      correction = -excessCount;
    }
    deferredRecordCount += correction;
    if (!mayBeBlocked && excessCount < recordCount / 10.0) {
      deferredRecordCount /= 2; // No burst follows, so the gap was real.
    }
    addInterval(new Interval(recordCount + correction, durationMs));
  }

  double computeRate() {
    double recordCount = 0;
    for (Interval interval : intervals) {
      recordCount += interval.recordCount;
    }
    return recordCount * 1e3 / Math.max(sumDurationsMs(), MIN_WINDOW_MS);
  }

  /** Merges short intervals, which bounds their count. */
  private void addInterval(Interval interval) {
    if (!intervals.isEmpty() && intervals.getLast().durationMs < MIN_WINDOW_MS / 2) {
      Interval last = intervals.removeLast();
      intervals.add(
          new Interval(
              last.recordCount + interval.recordCount, last.durationMs + interval.durationMs));
    } else {
      intervals.add(interval);
    }
    // Reports arrive with jitter, so five of them may cover a little less than the window.
    while (sumDurationsMs() - intervals.getFirst().durationMs >= WINDOW_MS - MIN_WINDOW_MS / 2) {
      intervals.removeFirst();
    }
  }

  private long sumDurationsMs() {
    long durationMs = 0;
    for (Interval interval : intervals) {
      durationMs += interval.durationMs;
    }
    return durationMs;
  }
}
