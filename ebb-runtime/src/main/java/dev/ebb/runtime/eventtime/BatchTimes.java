package dev.ebb.runtime.eventtime;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Arrays;

/** The event times of one batch. */
public final class BatchTimes {
  private static final long NO_TIME = -1;

  private final LongArrayList timesMs = new LongArrayList();
  private long latestMs = NO_TIME;
  private long latestCredibleMs = NO_TIME;
  private long latestReadingMs = NO_TIME;

  /**
   * Adds {@code readingMs}, which counts up to {@code maxTimeMs}.
   *
   * @param isAheadOfSource whether the time was in the future when a source got its record
   */
  public void addTime(long readingMs, long maxTimeMs, boolean isAheadOfSource) {
    long timeMs = Math.min(readingMs, maxTimeMs);
    latestReadingMs = Math.max(latestReadingMs, readingMs);
    timesMs.add(timeMs);
    latestMs = Math.max(latestMs, timeMs);
    if (!isAheadOfSource) {
      latestCredibleMs = Math.max(latestCredibleMs, timeMs);
    }
  }

  public boolean isEmpty() {
    return timesMs.isEmpty();
  }

  /** Returns the times in the order of their records. */
  public LongList getTimesMs() {
    return timesMs;
  }

  /** A source's timestamps that precede all of the batch's event times are no clock readings. */
  public long getLatestMs() {
    return latestCredibleMs == NO_TIME ? latestMs : latestCredibleMs;
  }

  /** Returns the latest time before any limit. */
  long getLatestReadingMs() {
    return latestReadingMs;
  }

  long getEarliestMs() {
    long earliestMs = Long.MAX_VALUE;
    for (int index = 0; index < timesMs.size(); index++) {
      earliestMs = Math.min(earliestMs, timesMs.getLong(index));
    }
    return earliestMs;
  }

  long findMedianMs() {
    long[] sortedMs = timesMs.toLongArray();
    Arrays.sort(sortedMs);
    return sortedMs[(sortedMs.length - 1) / 2];
  }

  void limitTimes(long maxTimeMs) {
    if (latestMs > maxTimeMs) {
      timesMs.replaceAll((long timeMs) -> Math.min(timeMs, maxTimeMs));
      latestMs = maxTimeMs;
      latestCredibleMs = Math.min(latestCredibleMs, maxTimeMs);
    }
  }

  public void clear() {
    latestReadingMs = NO_TIME;
    timesMs.clear();
    latestMs = NO_TIME;
    latestCredibleMs = NO_TIME;
  }
}
