package dev.ebb.runtime.keyed;

import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.runtime.watermark.OldShardWatermarks;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntSupplier;

/**
 * The time through which a task's entries have expired. It never goes back, and is stored after
 * each block, so a replay hides the same entries, whichever of them the store has dropped.
 *
 * <p>It also knows roughly when entries will expire, so that it advances in an idle task.
 */
public final class ExpiryClock {
  private static final String TABLE_PREFIX = "expiry-clock/";

  /** An idle task wakes about this often per time to live, and stores as many periods. */
  private static final int STEPS_PER_TTL = 64;

  private static final long MIN_STEP_MS = 1024;

  /** Deadlines from {@code firstMs} through {@code lastMs}, at most {@code stepMs} apart. */
  private record Period(long firstMs, long lastMs, long stepMs) {}

  /** Each key keeps its time from before a change of the shard count in {@code inherited}. */
  private record Stored(long timeMs, List<Period> periods, OldShardWatermarks inherited) {
    static final Codec<Stored> CODEC = Codecs.ofRecord(Stored.class);
  }

  private final TaskState state;
  private final TaskState.Table table;
  private final IntSupplier currentKeyHash;
  private final List<Period> periods = new ArrayList<>();
  private OldShardWatermarks inherited = OldShardWatermarks.NONE;
  private long timeMs;
  private boolean isLoaded;

  ExpiryClock(TaskState state, String name, IntSupplier currentKeyHash) {
    this.state = state;
    this.currentKeyHash = currentKeyHash;
    table = state.getTable(TABLE_PREFIX + name);
    isLoaded = !table.exists();
  }

  public static boolean containsTable(String tableName) {
    return tableName.startsWith(TABLE_PREFIX);
  }

  /** Returns the stored clock of a shard that gets keys from each of {@code valuesByOldShard}. */
  public static byte[] mergeStoredValues(Map<Integer, byte[]> valuesByOldShard, int oldShardCount) {
    var timesByShard = new HashMap<Integer, Long>();
    var earlier = new ArrayList<OldShardWatermarks>();
    var merged = new ArrayList<Period>();
    valuesByOldShard.forEach(
        (shard, value) -> {
          Stored stored = Stored.CODEC.fromByteArray(value);
          timesByShard.put(shard, stored.timeMs);
          earlier.add(stored.inherited);
          stored.periods.forEach(period -> addPeriod(merged, period));
        });
    return Stored.CODEC.toByteArray(
        new Stored(
            timesByShard.values().stream().reduce(Math::min).orElse(0L),
            merged,
            OldShardWatermarks.create(oldShardCount, timesByShard, earlier)));
  }

  /** Returns the time of the current key. An entry whose deadline is no later has expired. */
  long getTimeMs() {
    return timeMs >= inherited.latestMs()
        ? timeMs
        : Math.max(timeMs, inherited.getTimeMs(currentKeyHash.getAsInt()));
  }

  /** Returns the time through which the entries of all keys have expired. */
  long getCommonTimeMs() {
    return timeMs;
  }

  void advanceTime(long newTimeMs) {
    timeMs = Math.max(timeMs, newTimeMs);
  }

  void addDeadline(long deadlineMs, long ttlMs) {
    long stepMs = Math.max(Long.highestOneBit(ttlMs / STEPS_PER_TTL), MIN_STEP_MS);
    addPeriod(periods, new Period(deadlineMs, deadlineMs, stepMs));
  }

  /** Returns a time, which may have passed, from which on the clock must follow its source. */
  long getFirstDeadlineMs() {
    return isLoaded ? periods.stream().mapToLong(Period::firstMs).min().orElse(Long.MAX_VALUE) : 0;
  }

  /** Returns when an idle task should next advance the clock, so that the store frees entries. */
  long getWakeupTimeMs() {
    long earliestMs = isLoaded ? Long.MAX_VALUE : 0;
    for (Period period : periods) {
      earliestMs =
          Math.min(
              earliestMs,
              period.firstMs > timeMs
                  ? period.firstMs
                  : Math.min(timeMs + period.stepMs, period.lastMs));
    }
    return earliestMs;
  }

  void loadState() {
    if (!isLoaded) {
      state.beginKey(table.open());
      Stored stored = state.get(Stored.CODEC);
      if (stored != null) {
        advanceTime(stored.timeMs);
        periods.addAll(stored.periods);
        inherited = stored.inherited;
      }
      isLoaded = true;
    }
  }

  /** Writes and commits. Call it between calls. */
  void storeState() {
    if (table.exists() || !periods.isEmpty()) {
      periods.removeIf(period -> period.lastMs <= timeMs);
      inherited = inherited.removeIfReached(timeMs);
      state.beginKey(table.open());
      state.put(Stored.CODEC, new Stored(timeMs, periods, inherited));
      state.getStore().commit();
    }
  }

  private static void addPeriod(List<Period> periods, Period added) {
    for (int index = periods.size() - 1; index >= 0; index--) {
      Period period = periods.get(index);
      if (period.stepMs == added.stepMs
          && added.firstMs <= period.lastMs + period.stepMs
          && period.firstMs <= added.lastMs + period.stepMs) {
        periods.set(
            index,
            new Period(
                Math.min(period.firstMs, added.firstMs),
                Math.max(period.lastMs, added.lastMs),
                period.stepMs));
        return;
      }
    }
    periods.add(added);
  }
}
