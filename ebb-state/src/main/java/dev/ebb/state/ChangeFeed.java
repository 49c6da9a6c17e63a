package dev.ebb.state;

import dev.ebb.api.codec.Bytes;
import java.io.IOException;

/**
 * The changes of a running task's store, as an ordered stream of chunks for a {@link StandbyStore}.
 * A <em>cut</em> ends a <em>delta</em>: the entries and tombstones written since the previous cut.
 * Cuts are numbered from 1. The feed is used between the store's transactions.
 */
public interface ChangeFeed extends AutoCloseable {
  /** Returns the committed checkpoint that the first delta is relative to. */
  StoredState getBase();

  /** Ends a delta at the store's present state, and returns the number of the cut. */
  long cut();

  /**
   * Like {@link #cut}, directly after {@link TaskStore#checkpoint}. The standby can release the
   * entries up to such a cut once that checkpoint is committed.
   */
  long cutAtCheckpoint();

  /**
   * Returns the next chunk, which exceeds {@code maxBytes} by about one entry at most. It is empty
   * if nothing is left, or while the next entries are being spilled. Between deltas, a feed that
   * began with a seed also returns the cache's hot entries, once.
   *
   * @throws IOException if a spilled run is unreadable, after which the caller must close the feed
   */
  Bytes readChunk(int maxBytes) throws IOException;

  /**
   * Returns a chunk of the stored entries that the task has begun to read, which the standby would
   * miss after its promotion. It is empty if there are none, or while a delta is unread.
   */
  Bytes readNewlyHotEntries(int maxBytes);

  /** Returns the last cut whose chunks have all been read, or 0. */
  long getLastReadCut();

  /** Returns about how many changed bytes are unread, including those after the last cut. */
  long getBacklogBytes();

  /** Returns an upper bound of the unread hot entries, which only speed up the next owner. */
  long getRemainingHotBytes();

  /**
   * Returns whether the store may have uploaded objects that no committed checkpoint has listed.
   */
  boolean hasUnlistedObjects();

  /** Makes the store unwritable while {@link #getBacklogBytes} exceeds {@code byteCount}. */
  void limitBacklogBytes(long byteCount);

  /** Ends the feed. Closing or demoting the store does so too. */
  @Override
  void close();
}
