package dev.ebb.runtime.keyed;

import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import dev.ebb.state.StateUnavailableException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * One stage's timers. They live in the store, so they are undone, checkpointed and migrated like
 * any other state, and need not fit in memory.
 *
 * <p>A key's timers are in its row, and the queue only has a wakeup that is no later than the
 * first. Setting a later timer, or postponing one, therefore touches nothing but the row.
 *
 * <p>A <em>deferred</em> timer's time has passed, but it must not fire yet. It waits in a second
 * queue, and then enters the first at its own time, so that it fires in order with the others.
 */
public final class StageTimers {
  /** A reason to look at a key. Only a timer that overflowed its row is named in it. */
  public record Wakeup(Object key, long dueTimeMs, @Nullable Long overflowTimeMs) {}

  /** Follows the key in a wakeup. */
  static final Codec<@Nullable Long> OVERFLOW_TIME_CODEC = Codecs.ofNullable(Codecs.LONG);

  public static final String OVERFLOW_TABLE_PREFIX = "timer-overflow/";

  /** These hold a few hundred wakeups, whose keys then wait for memory together. */
  private static final int MAX_BATCH_CHUNKS = 12;

  private static final long MAX_BUFFERED_BYTES = 1 << 20;
  private static final long NO_BATCH = -1;

  private static final String DEFERRED_SUFFIX = "/deferred"; // No stage's name has a slash.

  private final BatchKeys keys;

  private final StoredValue<KeyTimers> keyTimers;

  /** What {@link #keyTimers} has last read or written, for the key that the next fields name. */
  private final KeyTimers copy = new KeyTimers();

  private long copiedBatchNumber = NO_BATCH;
  private int copiedKeyIndex;

  private final TimerPages pages;
  private final LazyHandle<KeyedTable> overflowDueTimes;
  private final LazyHandle<WakeupQueue> queue;
  private final LazyHandle<WakeupQueue> deferredQueue;
  private final Encoder encodedWakeup;

  private @Nullable WakeupBuffer buffer;

  public StageTimers(TaskState state, String stageName, BatchKeys keys) {
    this.keys = keys;
    encodedWakeup = state.getBuffers().createEncoder();

    keys.addRollbackListener(() -> copiedBatchNumber = NO_BATCH);
    keyTimers =
        new StoredValue<>(
            state, keys, KeyTimers.TABLE_PREFIX, stageName, copy.createCodec(), copy::clear);
    pages = new TimerPages(state, stageName, keys);
    // A stage without timers creates no table, which leaves the low numbers to the rows' columns.
    TaskState.Table overflow = state.getTable(OVERFLOW_TABLE_PREFIX + stageName);
    overflowDueTimes =
        new LazyHandle<>(overflow, () -> new KeyedTable(state, overflow.open(), keys));
    queue = WakeupQueue.createHandle(state, stageName);
    deferredQueue = WakeupQueue.createHandle(state, stageName + DEFERRED_SUFFIX);
  }

  /**
   * Keeps further wakeups in memory until {@link #takeDueWakeups} or {@link
   * #findEarliestDueTimeMs}, one of which must then follow each batch.
   */
  public void enableBuffer() {
    buffer = new WakeupBuffer(keys);
  }

  /** Returns the heap of the wakeups that are not in the store yet. */
  public long getBufferedBytes() {
    return buffer == null ? 0 : buffer.getSizeBytes();
  }

  /** Stores the wakeups early if they are many, which changes no order. No call may be open. */
  public void flushBufferIfLarge() {
    if (getBufferedBytes() > MAX_BUFFERED_BYTES) {
      flushBuffer();
    }
  }

  /** Returns a time before which no wakeup is due, and no deferral ends. */
  public long getEarliestDueTimeMs() {
    return Math.min(getEarliestDueTimeMs(queue.find()), getEarliestDueTimeMs(deferredQueue.find()));
  }

  private static long getEarliestDueTimeMs(@Nullable WakeupQueue wakeups) {
    return wakeups == null ? Long.MAX_VALUE : wakeups.getEarliestDueTimeMs();
  }

  /** Like {@link #getEarliestDueTimeMs}, but a replay gets the same result. */
  public long findEarliestDueTimeMs() {
    flushBuffer();
    return Math.min(
        findEarliestDueTimeMs(queue.find()), findEarliestDueTimeMs(deferredQueue.find()));
  }

  private static long findEarliestDueTimeMs(@Nullable WakeupQueue wakeups) {
    return wakeups == null ? Long.MAX_VALUE : wakeups.findEarliestDueTimeMs();
  }

  /** Adds a timer of the current key unless it exists. It is due at its time, also a past one. */
  public void add(long timeMs) {
    add(timeMs, /* nowMs= */ -1);
  }

  /** Like {@link #add(long)}, but the timer is due after {@code nowMs}. */
  public void add(long timeMs, long nowMs) {
    KeyTimers timers = readTimers();
    long dueTimeMs = Math.min(Math.max(timeMs, nowMs + 1), StoredTimeSet.MAX_TIME_MS);
    // A form that reads the store may be converted later, which knows no pages.
    if (timers.isFull() && dueTimeMs == timeMs && !keys.getForm().readsStore()) {
      if (!containsUnpagedTimer(timers, timeMs) && pages.addTime(timeMs, timers)) {
        addWakeup(dueTimeMs, timeMs);
        timers.countPagedTimer(timeMs);
        store(timers);
      }
    } else if (containsTimer(timers, timeMs)) {
      return;
    } else if (timers.isFull()) {
      addOverflowTimer(timers, timeMs, dueTimeMs);
      addWakeup(dueTimeMs, timeMs);
    } else {
      timers.addTimer(timeMs, dueTimeMs);
      storeWithWakeup(timers);
    }
  }

  /** Like {@link #add(long)}, but the timer is deferred until after {@code nowMs}. */
  public void addDeferred(long timeMs, long nowMs) {
    KeyTimers timers = readTimers();
    if (!containsTimer(timers, timeMs)) {
      WakeupQueue deferred = deferredQueue.open();
      addOverflowTimer(timers, timeMs, nowMs + 1);
      deferred.add(nowMs + 1, encodeWakeup(timeMs));
    }
  }

  /**
   * Ends a few of the deferrals that have passed at {@code nowMs}, and returns false if there were
   * none. It commits, and replaces the batch's keys, so no record may be in the chain.
   */
  public boolean releaseDeferredTimers(long nowMs) {
    if (deferredQueue.find() == null || deferredQueue.open().getEarliestDueTimeMs() > nowMs) {
      return false;
    }
    keys.clear();
    List<Wakeup> wakeups = decodeWakeups(deferredQueue.open().takeDueChunks(nowMs, 1));
    wakeups.forEach(wakeup -> keys.add(wakeup.key));
    for (int index = 0; index < wakeups.size(); index++) {
      keys.select(index);
      takeTimer(wakeups.get(index)).ifPresent(this::add);
    }
    keys.commit();
    return !wakeups.isEmpty();
  }

  /** Removes a timer of the current key, if it exists. */
  public void remove(long timeMs) {
    KeyTimers timers = readTimers();
    int index = timers.findTimer(timeMs);
    if (index >= 0) {
      timers.removeTimer(index);
      store(timers);
    } else if (!tryRemovePagedTimer(timers, timeMs)
        && findOverflowDueTime(timers, timeMs) != null) {
      selectOverflow(timeMs).remove();
      timers.addToOverflowCount(-1);
      store(timers);
    }
  }

  /**
   * Removes and returns the next few wakeups that are due. The caller must pass each to {@link
   * #takeTimer} within the same block. It must begin a transaction.
   */
  public List<Wakeup> takeDueWakeups(long nowMs) {
    flushBuffer();
    WakeupQueue wakeups = queue.find();
    return wakeups == null
        ? List.of()
        : decodeWakeups(wakeups.takeDueChunks(nowMs, MAX_BATCH_CHUNKS));
  }

  /** Hints at where the keys of a batch of records, by {@code keyIndexes}, will add timers. */
  public void prefetchAdditions(int recordCount, IntUnaryOperator keyIndexes) {
    long timeMs = pages.predictTimeMs(recordCount);
    for (int index = 0; index < recordCount && timeMs != Long.MAX_VALUE; index++) {
      keys.select(keyIndexes.applyAsInt(index));
      pages.prefetchPage(timeMs);
    }
  }

  /** Hints at what {@link #takeTimer} reads besides the row. The wakeup's key must be current. */
  public void prefetchTimer(Wakeup wakeup) {
    if (wakeup.overflowTimeMs != null) {
      pages.prefetchPage(wakeup.overflowTimeMs);
    }
  }

  private List<Wakeup> decodeWakeups(WakeupQueue.@Nullable Chunk chunk) {
    if (chunk == null) {
      return List.of();
    }
    var wakeups = new ArrayList<Wakeup>();
    for (var decoder = new Decoder(chunk.wakeups()); decoder.getRemaining() > 0; ) {
      Object key = keys.decodeWakeupKey(decoder);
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

    KeyTimers timers = readTimers();
    Long timeMs = wakeup.overflowTimeMs;
    if (timeMs != null) {
      if (timeMs == wakeup.dueTimeMs && tryRemovePagedTimer(timers, timeMs)) {
        return OptionalLong.of(timeMs);
      }
      if (!Objects.equals(findOverflowDueTime(timers, timeMs), wakeup.dueTimeMs)) {
        return OptionalLong.empty();
      }
      remove(timeMs);
      return OptionalLong.of(timeMs);
    }
    if (timers.getFirstDueTimeMs() <= wakeup.dueTimeMs) {
      long firstTimeMs = timers.removeTimer(0);
      long nextDueTimeMs = timers.getFirstDueTimeMs();
      if (nextDueTimeMs > wakeup.dueTimeMs && nextDueTimeMs != Long.MAX_VALUE) {
        timers.removeWakeupsThrough(wakeup.dueTimeMs); // This saves the last call its write.
      }
      storeWithWakeup(timers);
      return OptionalLong.of(firstTimeMs);
    }
    timers.removeWakeupsThrough(wakeup.dueTimeMs);
    storeWithWakeup(timers);
    return OptionalLong.empty();
  }

  /** Removes the first timer in the current key's row, due or not, and returns its time. */
  public OptionalLong takeFirstTimer() {
    KeyTimers timers = readTimers();
    if (timers.getFirstDueTimeMs() == Long.MAX_VALUE) {
      return OptionalLong.empty();
    }
    long timeMs = timers.removeTimer(0);
    store(timers);
    return OptionalLong.of(timeMs);
  }

  private void storeWithWakeup(KeyTimers timers) {
    if (timers.needsWakeup()) {
      addWakeup(timers.getFirstDueTimeMs(), null);
      timers.addFirstWakeup(timers.getFirstDueTimeMs());
    }
    store(timers);
  }

  private boolean containsTimer(KeyTimers timers, long timeMs) {
    return containsUnpagedTimer(timers, timeMs)
        || (timers.mayHavePagedTimerFrom(timeMs) && pages.containsTime(timeMs));
  }

  private boolean containsUnpagedTimer(KeyTimers timers, long timeMs) {
    return timers.findTimer(timeMs) >= 0 || findOverflowDueTime(timers, timeMs) != null;
  }

  private boolean tryRemovePagedTimer(KeyTimers timers, long timeMs) {
    if (!timers.mayHavePagedTimerFrom(timeMs) || !pages.removeTime(timeMs)) {
      return false;
    }
    timers.uncountPagedTimer();
    store(timers);
    return true;
  }

  private void addOverflowTimer(KeyTimers timers, long timeMs, long dueTimeMs) {
    selectOverflow(timeMs).put(Codecs.LONG, dueTimeMs);
    timers.addToOverflowCount(1);
    store(timers);
  }

  private void addWakeup(long dueTimeMs, @Nullable Long overflowTimeMs) {
    if (buffer == null) {
      queue.open().add(dueTimeMs, encodeWakeup(overflowTimeMs));
    } else {
      buffer.addWakeup(dueTimeMs, encodeWakeup(overflowTimeMs));
      queue.open().expectWakeup(dueTimeMs);
    }
  }

  private Encoder encodeWakeup(@Nullable Long overflowTimeMs) {
    encodedWakeup.clear();
    keys.appendWakeupKey(encodedWakeup);
    OVERFLOW_TIME_CODEC.encode(overflowTimeMs, encodedWakeup);
    return encodedWakeup;
  }

  private void flushBuffer() {
    try {
      if (buffer != null && !buffer.isEmpty()) {
        buffer.moveWakeups(queue.open());
      }
    } catch (StateUnavailableException e) {
      keys.rollback();
      throw e;
    }
  }

  private @Nullable Long findOverflowDueTime(KeyTimers timers, long timeMs) {
    return timers.hasOverflowTimers() ? selectOverflow(timeMs).get(Codecs.LONG) : null;
  }

  private TaskState selectOverflow(long timeMs) {
    return overflowDueTimes.open().select(0, Codecs.LONG, timeMs);
  }

  /** A firing reads its key's timers several times, and so does a call that sets several. */
  private KeyTimers readTimers() {
    if (copiedBatchNumber != keys.getBatchNumber()
        || copiedKeyIndex != keys.getCurrentIndex()
        || copy.isModified()
        || keys.getForm().readsStore()) { // A key's conversion writes timers too.
      copiedBatchNumber = NO_BATCH;
      var _ = keyTimers.get();
      copiedBatchNumber = keys.getBatchNumber();
      copiedKeyIndex = keys.getCurrentIndex();
    }
    return copy;
  }

  private void store(KeyTimers timers) {
    if (!timers.isModified()) {
      return;
    }
    if (timers.isEmpty()) {
      keyTimers.clear();
    } else {
      keyTimers.set(timers);
    }
    timers.markStored();
  }
}
