package dev.ebb.api;

import dev.ebb.api.state.StateDescriptor;
import java.util.List;

/**
 * A {@link KeyedProcessFunction} over two streams with one key type. Both methods see the same
 * state and timers. Each stream keeps its order, and they interleave freely.
 */
public interface TwoInputFunction<K, L, R, O> {
  void processLeft(L record, KeyedContext<K, O> context);

  void processRight(R record, KeyedContext<K, O> context);

  /** See {@link KeyedProcessFunction#listStates}. */
  default List<StateDescriptor> listStates() {
    return List.of();
  }

  /** See {@link KeyedProcessFunction#usesEventTime}. */
  default boolean usesEventTime() {
    return false;
  }

  default void onTimer(long timeMs, KeyedContext<K, O> context) {}

  /** See {@link KeyedProcessFunction#onProcessingTimeTimer}. */
  default void onProcessingTimeTimer(long timeMs, KeyedContext<K, O> context) {
    throw new IllegalStateException(
        "the function has set a processing-time timer, but does not override"
            + " onProcessingTimeTimer");
  }
}
