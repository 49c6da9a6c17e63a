package dev.ebb.worker.keyed;

import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * One stage's timers. They live in the store, so they are undone, checkpointed and migrated like
 * any other state, and need not fit in memory.
 *
 * <p>A key's timers are in its row, and the queue only has a wakeup that is no later than the
 * first. Setting a later timer, or postponing one, therefore touches nothing but the row.
 */
public final class StageTimers {
  /** A reason to look at a key. Only a timer that overflowed its row is named in it. */
  public record Wakeup(Object key, long dueTimeMs, @Nullable Long overflowTimeMs) {}

  /** Follows the key in a wakeup. */
  static final Codec<@Nullable Long> OVERFLOW_TIME_CODEC = Codecs.ofNullable(Codecs.LONG);

  private final BatchKeys keys;
  private final Codec<Object> keyCodec;
  private final StoredValue<KeyTimers> keyTimers;
  private final KeyedTable overflowDueTimes;
  private final WakeupQueue queue;
  private final Encoder encodedWakeup = new Encoder();

  public StageTimers(TaskState state, String stageName, BatchKeys keys, Codec<Object> keyCodec) {
    this.keys = keys;
    this.keyCodec = keyCodec;
    keyTimers =
        new StoredValue<>(state, keys, "timers-", stageName, KeyTimers.CODEC, () -> KeyTimers.NONE);
    overflowDueTimes = new KeyedTable(state, state.openTable("timer-overflow/" + stageName), keys);
    queue = new WakeupQueue(state, stageName);
  }

  /** Returns a time before which {@link #takeDueWakeups} finds nothing. */
  public long getEarliestDueTimeMs() {
    return queue.getEarliestDueTimeMs();
  }

  /** Adds a timer of the current key unless it exists. It is due after {@code nowMs}. */
  public void add(long timeMs, long nowMs) {
    KeyTimers timers = keyTimers.get();
    if (timers.findTimer(timeMs) >= 0 || findOverflowDueTime(timers, timeMs) != null) {
      return;
    }
    long dueTimeMs = Math.min(Math.max(timeMs, nowMs + 1), StoredTimeSet.MAX_TIME_MS);
    if (timers.isFull()) {
      selectOverflow(timeMs).put(Codecs.LONG, dueTimeMs);
      addWakeup(dueTimeMs, timeMs);
      store(timers.addOverflowCount(1));
    } else {
      store(ensureWakeup(timers.addTimer(new KeyTimers.Timer(timeMs, dueTimeMs - timeMs))));
    }
  }

  /** Removes a timer of the current key, if it exists. */
  public void remove(long timeMs) {
    KeyTimers timers = keyTimers.get();
    int index = timers.findTimer(timeMs);
    if (index >= 0) {
      store(timers.removeTimer(index));
    } else if (findOverflowDueTime(timers, timeMs) != null) {
      selectOverflow(timeMs).remove();
      store(timers.addOverflowCount(-1));
    }
  }

  /**
   * Removes and returns the next few wakeups that are due. The caller must pass each to {@link
   * #takeTimer} within the same block. It must begin a transaction.
   */
  public List<Wakeup> takeDueWakeups(long nowMs) {
    WakeupQueue.Chunk chunk = queue.takeDueChunk(nowMs);
    if (chunk == null) {
      return List.of();
    }
    var wakeups = new ArrayList<Wakeup>();
    for (var decoder = new Decoder(chunk.wakeups()); decoder.getRemaining() > 0; ) {
      Object key = keyCodec.decode(decoder);
      Long overflowTimeMs = OVERFLOW_TIME_CODEC.decode(decoder);
      wakeups.add(new Wakeup(key, chunk.dueTimeMs(), overflowTimeMs));
    }
    return wakeups;
  }

  /**
   * Removes the next timer that {@code wakeup} finds due, and returns its time. Call it with the
   * wakeup's key current, until it returns nothing.
   */
  public OptionalLong takeTimer(Wakeup wakeup) {
    KeyTimers timers = keyTimers.get();
    Long timeMs = wakeup.overflowTimeMs;
    if (timeMs != null) {
      if (!Objects.equals(findOverflowDueTime(timers, timeMs), wakeup.dueTimeMs)) {
        return OptionalLong.empty();
      }
      remove(timeMs);
      return OptionalLong.of(timeMs);
    }
    if (!timers.timers().isEmpty()
        && timers.timers().getFirst().getDueTimeMs() <= wakeup.dueTimeMs) {
      store(timers.removeTimer(0));
      return OptionalLong.of(timers.timers().getFirst().timeMs());
    }
    store(ensureWakeup(timers.removeWakeupsThrough(wakeup.dueTimeMs)));
    return OptionalLong.empty();
  }

  private KeyTimers ensureWakeup(KeyTimers timers) {
    if (!timers.needsWakeup()) {
      return timers;
    }
    long dueTimeMs = timers.timers().getFirst().getDueTimeMs();
    addWakeup(dueTimeMs, null);
    return timers.addFirstWakeup(dueTimeMs);
  }

  private void addWakeup(long dueTimeMs, @Nullable Long overflowTimeMs) {
    encodedWakeup.clear();
    keyCodec.encode(keys.getCurrent(), encodedWakeup);
    OVERFLOW_TIME_CODEC.encode(overflowTimeMs, encodedWakeup);
    queue.add(dueTimeMs, encodedWakeup);
  }

  private @Nullable Long findOverflowDueTime(KeyTimers timers, long timeMs) {
    return timers.overflowCount() == 0 ? null : selectOverflow(timeMs).get(Codecs.LONG);
  }

  private TaskState selectOverflow(long timeMs) {
    return overflowDueTimes.select(0, Codecs.LONG, timeMs);
  }

  private void store(KeyTimers timers) {
    if (timers.isEmpty()) {
      keyTimers.clear();
    } else {
      keyTimers.set(timers);
    }
  }
}
