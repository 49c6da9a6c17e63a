package dev.ebb.api;

/**
 * A stage with state and timers for each key. Each call is a transaction: if it throws, its state
 * changes, timers and outputs are undone, and the record becomes a dead letter. The engine may also
 * undo a call and repeat it, when the state that it reads is not local yet.
 */
@FunctionalInterface
public interface KeyedProcessFunction<K, I, O> {
  void process(I record, KeyedContext<K, O> context);

  /** Runs once for each timer, under the key that set it. */
  default void onTimer(long timeMs, KeyedContext<K, O> context) {}
}
