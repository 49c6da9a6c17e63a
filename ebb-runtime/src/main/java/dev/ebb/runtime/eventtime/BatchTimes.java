package dev.ebb.runtime.eventtime;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;

/** The event times of one batch. */
public final class BatchTimes {
  private static final long NO_TIME = -1;

  private final LongArrayList timesMs = new LongArrayList();
  private long latestMs = NO_TIME;
  private long latestCredibleMs = NO_TIME;

  /** {@code isAheadOfSource} says that the time was in the future when a source got its record. */
  public void addTime(long timeMs, boolean isAheadOfSource) {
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

  public void clear() {
    timesMs.clear();
    latestMs = NO_TIME;
    latestCredibleMs = NO_TIME;
  }
}
