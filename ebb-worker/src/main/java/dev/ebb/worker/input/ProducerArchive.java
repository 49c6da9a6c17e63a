package dev.ebb.worker.input;

import dev.ebb.worker.format.ProducerPosition;
import org.jspecify.annotations.Nullable;

/** The positions of the producers that a {@link ProducerTable} has moved out of memory. */
public interface ProducerArchive {
  /**
   * Returns the position that was last stored for {@code producerId}, or null.
   *
   * @throws dev.ebb.state.StateUnavailableException if it must be fetched first
   */
  @Nullable ProducerPosition findPosition(long producerId);

  void storePosition(ProducerPosition position);
}
