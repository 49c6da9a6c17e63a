package dev.ebb.api;

import java.util.random.RandomGenerator;

/** A function's outputs, and its only sources of time and randomness. Valid during one call. */
public interface Context<O> {
  void emit(O record);

  <S> void emit(OutputTag<S> tag, S record);

  /** Returns the wall-clock time at which the input's block began. It never goes back. */
  long getTimeMs();

  /** Returns a generator that yields the same numbers in a replay. */
  RandomGenerator getRandom();

  /**
   * Adds {@code amount} to this stage's counter {@code name}, which the metrics export. Like an
   * output, that is undone if the call fails. A context without metrics ignores it.
   */
  default void incrementCounter(String name, long amount) {}
}
