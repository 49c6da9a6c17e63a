package dev.ebb.api;

import dev.ebb.api.state.BlobState;
import dev.ebb.api.state.ListState;
import dev.ebb.api.state.MapState;
import dev.ebb.api.state.SortedMapState;
import dev.ebb.api.state.ValueState;

/** A {@link Context} with the state and timers of the current key, in the current stage. */
public interface KeyedContext<K, O> extends Context<O> {
  K getKey();

  <V> ValueState<V> getState(ValueState.Descriptor<V> descriptor);

  <M, V> MapState<M, V> getState(MapState.Descriptor<M, V> descriptor);

  default <M, V> SortedMapState<M, V> getState(SortedMapState.Descriptor<M, V> descriptor) {
    throw new UnsupportedOperationException(getClass().getName() + " has no sorted maps");
  }

  <V> ListState<V> getState(ListState.Descriptor<V> descriptor);

  <M> BlobState<M> getState(BlobState.Descriptor<M> descriptor);

  /**
   * Schedules {@link KeyedProcessFunction#onTimer} for when {@link #getTimeMs} reaches {@code
   * timeMs}. A key has at most one timer for each time. One that {@code onTimer} sets for no later
   * a time than its own waits until the time advances.
   */
  void setTimer(long timeMs);

  void deleteTimer(long timeMs);

  /**
   * Schedules {@link KeyedProcessFunction#onProcessingTimeTimer} for when {@link #getTimeMs}
   * reaches {@code timeMs}, also in a function whose other timers follow the watermark. One that
   * {@code onTimer} sets for a time that has been reached waits until the time advances.
   */
  default void setProcessingTimeTimer(long timeMs) {
    throw new UnsupportedOperationException(getClass().getName() + " has one kind of timer");
  }

  default void deleteProcessingTimeTimer(long timeMs) {
    throw new UnsupportedOperationException(getClass().getName() + " has one kind of timer");
  }

  /** Returns the event time before which no more records are expected. It never goes back. */
  default long getWatermarkMs() {
    throw new IllegalStateException("only a function whose usesEventTime is true has a watermark");
  }
}
