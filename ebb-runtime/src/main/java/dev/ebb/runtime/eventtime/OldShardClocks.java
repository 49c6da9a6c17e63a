package dev.ebb.runtime.eventtime;

import dev.ebb.api.EventTimeSettings;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The event times of the partitions that lagged at a change of the shard count, and whose records
 * now arrive among current ones. A record does not name its old partition. It advances the latest
 * clock for which it is in order, so the earliest clock is never ahead of the earliest partition.
 */
final class OldShardClocks {
  /**
   * Partitions whose lags differ by less than this and the maximum disorder are equally current.
   */
  static final long MIN_LAG_MS = 2000;

  private final long disorderMs;
  private final long idleTimeoutMs;

  /** The available time of each clock's last advance. */
  private final NavigableMap<Long, Long> advancesByEventTimeMs;

  OldShardClocks(EventTimeSettings settings, Map<Long, Long> advancesByEventTimeMs) {
    disorderMs = settings.maxDisorder().toMillis();
    idleTimeoutMs = settings.idleTimeout().toMillis();
    this.advancesByEventTimeMs = new TreeMap<>(advancesByEventTimeMs);
  }

  Map<Long, Long> takeSnapshot() {
    return new TreeMap<>(advancesByEventTimeMs);
  }

  long getEarliestTimeMs() {
    return advancesByEventTimeMs.isEmpty() ? Hold.NO_LIMIT : advancesByEventTimeMs.firstKey();
  }

  /** Returns the available time at which the next clock turns idle, or the largest long. */
  long findNextDeadlineMs() {
    long deadlineMs = Long.MAX_VALUE;
    for (long advanceMs : advancesByEventTimeMs.values()) {
      deadlineMs = Math.min(deadlineMs, advanceMs + idleTimeoutMs);
    }
    return deadlineMs;
  }

  void removeIdleClocks(long availableMs) {
    advancesByEventTimeMs.values().removeIf(advanceMs -> availableMs - advanceMs >= idleTimeoutMs);
  }

  /**
   * Adds the {@code timesMs} that follow the latest event time {@code partitionTimeMs}, and returns
   * whether they have advanced a clock.
   */
  boolean addBatch(LongList timesMs, long partitionTimeMs, long availableMs) {
    boolean hasAdvanced = false;
    long latestMs = partitionTimeMs;
    for (int index = 0; index < timesMs.size() && !advancesByEventTimeMs.isEmpty(); index++) {
      long timeMs = timesMs.getLong(index);
      latestMs = Math.max(latestMs, timeMs);
      long lagMs = latestMs - timeMs - disorderMs;
      Long clockMs = lagMs > 0 ? advancesByEventTimeMs.floorKey(timeMs + disorderMs) : null;
      if (clockMs != null && clockMs < timeMs) {
        advancesByEventTimeMs.remove(clockMs);
        // Its next records may count as current, so it must not wait for the whole idle timeout.
        long timeoutMs = lagMs > MIN_LAG_MS ? idleTimeoutMs : ProducerClock.MAX_BATCH_INTERVAL_MS;
        advancesByEventTimeMs.put(timeMs, availableMs + Math.min(0, timeoutMs - idleTimeoutMs));
        hasAdvanced = true;
      }
    }
    return hasAdvanced;
  }
}
