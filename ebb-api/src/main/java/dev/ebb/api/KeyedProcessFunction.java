package dev.ebb.api;

import dev.ebb.api.state.StateDescriptor;
import dev.ebb.api.state.StatePrefetcher;
import java.util.List;

/**
 * A stage with state and timers for each key. Each call is a transaction: if it throws, its state
 * changes, timers and outputs are undone, and the record becomes a dead letter. The engine may also
 * undo a call and repeat it, when the state that it reads is not local yet.
 */
@FunctionalInterface
public interface KeyedProcessFunction<K, I, O> {
  void process(I record, KeyedContext<K, O> context);

  /**
   * Declares all states that the calls may use, so that a deploy can compare them. A call that uses
   * any other fails. If the list is empty, the states are the descriptors in the function's fields,
   * and the constants that its code reads.
   */
  default List<StateDescriptor> listStates() {
    return List.of();
  }

  /**
   * Names the map and blob entries that {@link #process} will use for {@code record}, so that a
   * whole batch waits for memory once. It affects only speed. Value state needs no such hint.
   */
  default void prefetchState(I record, StatePrefetcher prefetcher) {}

  /**
   * Returns whether timers fire when {@link KeyedContext#getWatermarkMs} reaches their time, and
   * not by the task's time. All inputs must then have passed {@link Stream#trackEventTime}.
   */
  default boolean usesEventTime() {
    return false;
  }

  /** Runs once for each timer, under the key that set it. */
  default void onTimer(long timeMs, KeyedContext<K, O> context) {}

  /** Runs once for each timer of {@link KeyedContext#setProcessingTimeTimer}. */
  default void onProcessingTimeTimer(long timeMs, KeyedContext<K, O> context) {
    throw new IllegalStateException(
        "the function has set a processing-time timer, but does not override"
            + " onProcessingTimeTimer");
  }
}
