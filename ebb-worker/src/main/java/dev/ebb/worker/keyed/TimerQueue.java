package dev.ebb.worker.keyed;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import org.jspecify.annotations.Nullable;

/**
 * One stage's timers, by due time and then by order of creation. They live in the store, so they
 * are undone, checkpointed and migrated like any other state, and need not fit in memory.
 */
public final class TimerQueue {
  /** A timer, identified by its encoded key and the time that the user asked for. */
  public record Timer(Bytes key, long timeMs) {}

  /** The slots of the timers that are due in one millisecond. Deletions leave holes. */
  private record Bucket(int firstSlot, int endSlot, int timerCount) {}

  private record Location(long dueTimeMs, int slot) {}

  private static final Codec<Timer> TIMER_CODEC = Codecs.ofRecord(Timer.class);
  private static final Codec<Bucket> BUCKET_CODEC = Codecs.ofRecord(Bucket.class);
  private static final Codec<Location> LOCATION_CODEC = Codecs.ofRecord(Location.class);
  private static final Bucket EMPTY_BUCKET = new Bucket(0, 0, 0);

  private final TaskState state;
  private final int locationTable;
  private final int bucketTable;
  private final int slotTable;
  private final StoredTimeSet dueTimes;

  /** No timer is due earlier. A deletion or a rollback leaves it too low, which is harmless. */
  private long earliestDueTimeMs = 0;

  public TimerQueue(TaskState state, String stageName) {
    this.state = state;
    locationTable = state.openTable("timer-locations/" + stageName);
    bucketTable = state.openTable("timer-buckets/" + stageName);
    slotTable = state.openTable("timer-slots/" + stageName);
    dueTimes = new StoredTimeSet(state, state.openTable("timer-times/" + stageName));
  }

  /** Returns a time before which {@link #findDue} finds nothing. */
  public long getEarliestDueTimeMs() {
    return earliestDueTimeMs;
  }

  /** Adds {@code timer} unless it exists. It is due after {@code nowMs}, so that firing ends. */
  public void add(Timer timer, long nowMs) {
    if (select(locationTable, TIMER_CODEC, timer).get(LOCATION_CODEC) != null) {
      return;
    }
    long dueTimeMs = Math.min(Math.max(timer.timeMs, nowMs + 1), StoredTimeSet.MAX_TIME_MS);
    Bucket bucket = selectBucket(dueTimeMs).getOrDefault(BUCKET_CODEC, EMPTY_BUCKET);
    state.put(
        BUCKET_CODEC, new Bucket(bucket.firstSlot, bucket.endSlot + 1, bucket.timerCount + 1));
    var location = new Location(dueTimeMs, bucket.endSlot);
    select(slotTable, LOCATION_CODEC, location).put(TIMER_CODEC, timer);
    select(locationTable, TIMER_CODEC, timer).put(LOCATION_CODEC, location);
    if (bucket.timerCount == 0) {
      dueTimes.add(dueTimeMs);
    }
    earliestDueTimeMs = Math.min(earliestDueTimeMs, dueTimeMs);
  }

  public void remove(Timer timer) {
    Location location = select(locationTable, TIMER_CODEC, timer).get(LOCATION_CODEC);
    if (location == null) {
      return;
    }
    state.remove();
    select(slotTable, LOCATION_CODEC, location).remove();
    Bucket bucket = selectBucket(location.dueTimeMs).getExisting(BUCKET_CODEC);
    if (bucket.timerCount == 1) {
      state.remove();
      dueTimes.remove(location.dueTimeMs);
      return;
    }
    int firstSlot = bucket.firstSlot;
    while (getTimer(location.dueTimeMs, firstSlot) == null) {
      firstSlot++;
    }
    selectBucket(location.dueTimeMs)
        .put(BUCKET_CODEC, new Bucket(firstSlot, bucket.endSlot, bucket.timerCount - 1));
  }

  /**
   * Returns the first timer that is due at {@code nowMs}, or null. Call it between transactions.
   */
  public @Nullable Timer findDue(long nowMs) {
    if (earliestDueTimeMs > nowMs) {
      return null;
    }
    earliestDueTimeMs = dueTimes.findFirst();
    if (earliestDueTimeMs > nowMs) {
      return null;
    }
    return getTimer(
        earliestDueTimeMs, selectBucket(earliestDueTimeMs).getExisting(BUCKET_CODEC).firstSlot);
  }

  private @Nullable Timer getTimer(long dueTimeMs, int slot) {
    return select(slotTable, LOCATION_CODEC, new Location(dueTimeMs, slot)).get(TIMER_CODEC);
  }

  private TaskState selectBucket(long dueTimeMs) {
    return select(bucketTable, Codecs.LONG, dueTimeMs);
  }

  private <N> TaskState select(int table, Codec<N> nameCodec, N name) {
    nameCodec.encode(name, state.beginKey(table));
    return state;
  }
}
