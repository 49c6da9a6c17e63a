package dev.ebb.worker.input;

import dev.ebb.worker.format.ProducerPosition;
import dev.ebb.worker.topic.RecordFingerprint;
import org.jspecify.annotations.Nullable;

/** What a {@link ProducerTable} has moved out of memory. */
public interface ProducerArchive {
  /**
   * Returns the position that was last stored for {@code producerId}, or null.
   *
   * @throws dev.ebb.state.StateUnavailableException if it must be fetched first
   */
  @Nullable ProducerPosition findPosition(long producerId);

  void storePosition(ProducerPosition position);

  /** Keeps the last record of an unconfirmed batch that its position has no room for. */
  void storeLastRecord(long producerId, int epoch, RecordFingerprint lastRecord);

  /**
   * Returns whether {@link #storeLastRecord} has stored {@code record}.
   *
   * @throws dev.ebb.state.StateUnavailableException if that must be fetched first
   */
  boolean containsLastRecord(long producerId, int epoch, RecordFingerprint record);

  /** Deletes the position or last record that {@code entry} identifies. */
  void removeEntry(ArchiveEntry entry);

  void storeQueued(long index, ArchiveEntry.Queued queued);

  /**
   * Returns what {@link #storeQueued} has stored.
   *
   * @throws dev.ebb.state.StateUnavailableException if it must be fetched first
   */
  ArchiveEntry.Queued getQueued(long index);

  void removeQueued(long index);
}
