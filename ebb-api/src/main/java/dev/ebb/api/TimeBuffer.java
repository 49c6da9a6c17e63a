package dev.ebb.api;

import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.state.SortedMapState;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;

/** Each key's values in the order of their event times, and of their arrival within a time. */
record TimeBuffer<V>(SortedMapState.Descriptor<Position, V> descriptor) {
  record Position(long timeMs, long sequence) {}

  /** Lets the values of a busy key share the timer that removes them. */
  private static final long CLEANUP_DELAY_MS = 1000;

  static <V> TimeBuffer<V> create(String stateName, Codec<V> codec) {
    return new TimeBuffer<>(
        new SortedMapState.Descriptor<>(stateName, Codecs.ofRecord(Position.class), codec));
  }

  /** Returns whether {@code value} precedes all others. */
  boolean addValue(long timeMs, V value, KeyedContext<?, ?> context) {
    SortedMapState<Position, V> state = context.getState(descriptor);
    Position previous = state.getLowerKey(new Position(timeMs + 1, 0));
    boolean isTie = previous != null && previous.timeMs == timeMs;
    state.put(new Position(timeMs, previous != null && isTie ? previous.sequence + 1 : 0), value);
    return previous == null;
  }

  /** Adds a value that is needed until the watermark has passed its time by {@code retentionMs}. */
  void addExpiringValue(long timeMs, V value, long retentionMs, KeyedContext<?, ?> context) {
    if (addValue(timeMs, value, context)) {
      context.setTimer(getCleanupTimeMs(timeMs, retentionMs));
    }
  }

  void replaceValue(Position position, V value, KeyedContext<?, ?> context) {
    context.getState(descriptor).put(position, value);
  }

  /** Both times are inclusive. */
  List<Map.Entry<Position, V>> listEntries(
      long fromMs, long throughMs, KeyedContext<?, ?> context) {
    return context
        .getState(descriptor)
        .getRange(new Position(fromMs, 0), new Position(throughMs + 1, 0));
  }

  /** Both times are inclusive. */
  void removeValues(long fromMs, long throughMs, KeyedContext<?, ?> context) {
    context
        .getState(descriptor)
        .removeRange(new Position(fromMs, 0), new Position(throughMs + 1, 0));
  }

  /** Returns the largest long if the buffer is empty. */
  long getFirstTimeMs(KeyedContext<?, ?> context) {
    Position first = context.getState(descriptor).getFirstKey();
    return first == null ? Long.MAX_VALUE : first.timeMs;
  }

  /**
   * Handles any timer of a stage that calls {@link #addExpiringValue}, also one that a version with
   * another {@code retentionMs} has set.
   */
  void removeExpiredValues(long timerMs, long retentionMs, KeyedContext<?, ?> context) {
    removeExpiredValues(timerMs, retentionMs, _ -> {}, context);
  }

  /** Also passes the time through which it is about to remove values to {@code listener}. */
  void removeExpiredValues(
      long timerMs, long retentionMs, LongConsumer listener, KeyedContext<?, ?> context) {
    long firstMs = getFirstTimeMs(context);
    if (firstMs != Long.MAX_VALUE && getCleanupTimeMs(firstMs, retentionMs) <= timerMs) {
      long throughMs = timerMs - retentionMs - 1;
      listener.accept(throughMs);
      removeValues(firstMs, throughMs, context);
      firstMs = getFirstTimeMs(context);
    }
    if (firstMs != Long.MAX_VALUE) {
      context.setTimer(getCleanupTimeMs(firstMs, retentionMs));
    }
  }

  private static long getCleanupTimeMs(long timeMs, long retentionMs) {
    return timeMs + retentionMs + CLEANUP_DELAY_MS;
  }
}
