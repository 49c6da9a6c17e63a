package dev.ebb.runtime.operator;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.external.ExternalValue;
import dev.ebb.api.external.ReplaceableValue;
import dev.ebb.state.StateUnavailableException;
import java.io.IOError;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/** Gives a task's calls their {@link ExternalValue}s. */
@FunctionalInterface
public interface ExternalValueSource {
  /** For blocks that are never replayed. A failure ends the run, and is no dead letter. */
  ExternalValueSource DIRECT =
      (value, _) -> {
        try {
          return value.fetchOnce();
        } catch (IOException failure) {
          throw new IOError(failure);
        }
      };

  /**
   * Returns the value for a block with the time {@code timeMs}.
   *
   * @throws StateUnavailableException if the call must be repeated later
   */
  Optional<Bytes> findValue(ExternalValue value, long timeMs);

  /** Like {@link #findValue}, followed by the value's replacements. */
  default List<Bytes> findHistory(ReplaceableValue value, long timeMs) {
    return findValue(value, timeMs).stream().toList();
  }
}
