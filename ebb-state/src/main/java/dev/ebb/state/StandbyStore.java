package dev.ebb.state;

import dev.ebb.api.codec.Bytes;
import dev.ebb.cluster.Address;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A copy of another worker's {@link TaskStore}: the runs of a committed checkpoint, its
 * <em>base</em>, and the deltas of one {@link ChangeFeed}. It uploads nothing, and is used only
 * from the engine's loop.
 */
public interface StandbyStore extends AutoCloseable {
  /** The result of {@link #getAppliedCut} while the store is at no confirmed cut. */
  long NO_CUT = -1;

  /**
   * Accepts the feed's next chunk, and copies what it keeps. It stages a delta until its cut is
   * confirmed. A seed, or a delta too large to stage, is applied as it arrives.
   *
   * @throws dev.ebb.api.codec.DecodingException if it is malformed, after which the caller must
   *     close the store
   */
  void addChunk(Bytes chunk);

  /** Applies the deltas up to {@code cut}, now or as soon as they have arrived. */
  void confirmCut(long cut);

  /** Returns the confirmed cut whose exact state the store has, or {@link #NO_CUT}. */
  long getAppliedCut();

  /** Starts to load the indexes of an uploaded checkpoint, so that its rebase needs no I/O. */
  void prepareRebase(StoredState checkpoint);

  /**
   * Makes a committed checkpoint the base, once its indexes are loaded, and then loads its working
   * set. Call it in the order of the commits. It also confirms {@code cut}.
   *
   * @param cut the cut of its capture, or 0 if that preceded the feed. The store may be promoted
   *     only at this cut or a later one.
   */
  void rebase(long cut, StoredState checkpoint);

  /**
   * Discards the staged chunks, and turns this into an inactive store with the state of {@link
   * #getAppliedCut}. It completes at once unless a rebase waits for indexes. The base must be the
   * checkpoint of the ownership record. Closing the standby later has no effect on that store.
   *
   * @param peer the previous owner, if it is alive
   * @throws IllegalStateException if the store is at {@link #NO_CUT}
   */
  CompletableFuture<TaskStore> promote(int epoch, @Nullable Address peer);

  /**
   * Returns the store that {@link #promote} yields. Until then, the caller may read it, and write
   * in transactions that it rolls back, as for a warm-up.
   */
  TaskStore getStore();

  /**
   * While true, as during a move, the store spills under memory pressure and is never evicted. It
   * also completes its working set with priority, including the entries that it has evicted.
   */
  void setRequired(boolean isRequired);

  /**
   * Sets the action that runs later on the loop if the engine closes this store, to free memory or
   * disk space, or because a checkpoint is unreadable. Chunks and rebases are ignored meanwhile.
   */
  void setEvictionListener(Runnable listener);

  /** Returns false while the caller should accept no further chunks, because spills are behind. */
  boolean isWritable();

  /** Runs {@code action} later on the loop, once {@link #isWritable} is true. */
  void whenWritable(Runnable action);

  /** Returns whether a rebase to the uploaded or the committed checkpoint would wait. */
  boolean isLoadingIndexes();

  /** Returns whether the base's working set is being read, from an object store that answers. */
  boolean isLoadingWorkingSet();

  long getCachedBytes();

  @Override
  void close();
}
