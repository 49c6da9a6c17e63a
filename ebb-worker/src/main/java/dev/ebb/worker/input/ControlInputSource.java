package dev.ebb.worker.input;

import dev.ebb.worker.format.Input;
import java.util.List;

/** Logs what a block depends on beside its admitted inputs, so that a replay sees the same. */
public interface ControlInputSource {
  /** Returns the inputs that a block which opens at {@code timeMs} starts with. */
  List<Input> takeInputs(long timeMs);

  /** Returns the task time from which this source needs a block, even an empty one. */
  default long getWakeupTimeMs() {
    return Long.MAX_VALUE;
  }

  /** Runs at each tick of a task that is awake. */
  default void tick(long timeMs) {}

  /** Returns whether an idle task must stay awake for {@link #tick}. */
  default boolean needsTicks() {
    return false;
  }
}
