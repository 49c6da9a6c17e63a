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
public final class OldShardClocks {
  /**
   * Partitions whose lags differ by less than this and the maximum disorder are equally current.
   */
  static final long MIN_LAG_MS = 2000;

  /**
   * One old partition.
   *
   * @param advanceMs the available time from which it counts as silent
   * @param isAwaited false in all new partitions but its heir, until they get one of its records
   */
  public record Clock(long advanceMs, boolean isAwaited) {}

  private final long disorderMs;
  private final long idleTimeoutMs;

  private final NavigableMap<Long, Clock> clocksByEventTimeMs;

  OldShardClocks(EventTimeSettings settings, Map<Long, Clock> clocksByEventTimeMs) {
    disorderMs = settings.maxDisorder().toMillis();
    idleTimeoutMs = settings.idleTimeout().toMillis();
    this.clocksByEventTimeMs = new TreeMap<>(clocksByEventTimeMs);
  }

  Map<Long, Clock> takeSnapshot() {
    return new TreeMap<>(clocksByEventTimeMs);
  }

  long getEarliestTimeMs() {
    for (Map.Entry<Long, Clock> entry : clocksByEventTimeMs.entrySet()) {
      if (entry.getValue().isAwaited) {
        return entry.getKey();
      }
    }
    return Hold.NO_LIMIT;
  }

  /** Returns the available time at which the next clock turns idle, or the largest long. */
  long findNextDeadlineMs() {
    long deadlineMs = Long.MAX_VALUE;
    for (Clock clock : clocksByEventTimeMs.values()) {
      deadlineMs = Math.min(deadlineMs, clock.advanceMs + idleTimeoutMs);
    }
    return deadlineMs;
  }

  void removeIdleClocks(long availableMs) {
    clocksByEventTimeMs.values().removeIf(clock -> availableMs - clock.advanceMs >= idleTimeoutMs);
  }

  /**
   * Adds the {@code timesMs} that follow the latest event time {@code partitionTimeMs}, and returns
   * whether they have advanced a clock.
   */
  boolean addBatch(LongList timesMs, long partitionTimeMs, long availableMs) {
    boolean hasAdvanced = false;
    long latestMs = partitionTimeMs;
    for (int index = 0; index < timesMs.size() && !clocksByEventTimeMs.isEmpty(); index++) {
      long timeMs = timesMs.getLong(index);
      latestMs = Math.max(latestMs, timeMs);
      long lagMs = latestMs - timeMs - disorderMs;
      Long clockMs = lagMs > 0 ? clocksByEventTimeMs.floorKey(timeMs + disorderMs) : null;
      if (clockMs != null && clockMs < timeMs) {
        clocksByEventTimeMs.remove(clockMs);
        // Its next records may count as current, so it must not wait for the whole idle timeout.
        long timeoutMs = lagMs > MIN_LAG_MS ? idleTimeoutMs : ProducerClock.MAX_BATCH_INTERVAL_MS;
        clocksByEventTimeMs.put(
            timeMs,
            new Clock(availableMs + Math.min(0, timeoutMs - idleTimeoutMs), /* isAwaited= */ true));
        hasAdvanced = true;
      }
    }
    return hasAdvanced;
  }
}
