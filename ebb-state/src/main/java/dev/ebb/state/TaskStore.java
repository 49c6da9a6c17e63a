package dev.ebb.state;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Encoder;
import dev.ebb.cluster.control.StateFootprint;
import dev.ebb.cluster.io.ObjectRange;
import dev.ebb.state.storage.Bundle;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One task's state: a map from byte strings to byte strings, used only from the engine's loop.
 *
 * <p>The writes since the last {@link #commit} form a transaction. It must end before the caller
 * returns to the loop, checkpoints or cuts.
 */
public interface TaskStore extends AutoCloseable {
  /** The longest key. A longer one causes an {@link IllegalArgumentException}. */
  int MAX_KEY_BYTES = (1 << 17) - 1;

  /** The longest value. A longer one causes an {@link IllegalArgumentException}. */
  int MAX_VALUE_BYTES = 32 << 20;

  /** The offset of a hint at all of a value, as far as that is small. */
  int WHOLE_VALUE = -1;

  /**
   * Replaces the content of {@code value} with the stored value, and returns whether there is one.
   *
   * @throws StateUnavailableException if a block must be fetched first
   */
  boolean get(Encoder key, Encoder value);

  /**
   * Copies up to {@code length} bytes from {@code offset} of the value to the start of {@code
   * target}. Returns the value's full length, or -1 if there is none.
   *
   * @throws StateUnavailableException if a block must be fetched first
   */
  int read(Encoder key, int offset, byte[] target, int length);

  /** Stores a range of {@code value}, without reading the disk. */
  void put(Encoder key, byte[] value, int offset, int length);

  /** Removes the value of {@code key}, without reading the disk. */
  void remove(Encoder key);

  /**
   * Notes that the value of {@code key} will soon be read at {@code valueOffset}, which may be
   * {@link #WHOLE_VALUE}. A hint only.
   */
  void addPrefetch(Encoder key, int valueOffset);

  /** Loads the noted entries into the CPU's cache, together. It reads no file. */
  void runPrefetches();

  KeyBatch createKeyBatch();

  /** Starts to bring {@code key} into the cache, without waiting. A hint only. */
  void preload(Encoder key);

  /**
   * Has {@link #whenReadsComplete} also wait for the entries of {@code read}, which then stay
   * available until the next commit. Call it after a miss. A hint only.
   */
  default void requestEntries(BulkRead read) {}

  /** Opens a scan of the committed entries whose keys start with the non-empty {@code prefix}. */
  PrefixScan openScan(Bytes prefix);

  /** Ends the transaction and keeps its writes. */
  void commit();

  /**
   * Passes each write to {@code observer} when it is committed, until it is set to null. A write is
   * an entry as {@link dev.ebb.state.format.EntryCursor} reads it, and is valid during the call.
   */
  void observeWrites(@Nullable Consumer<Bytes> observer);

  /** Ends the transaction and undoes its writes. */
  void rollback();

  /** Frees the buffers of the large transactions that have ended. */
  default void trimBuffers() {}

  /** Runs {@code action} later on the loop, once the blocks that reads have missed are fetched. */
  void whenReadsComplete(Runnable action);

  /** Returns the number of fetches that {@link #whenReadsComplete} would wait for. */
  int getPendingReadCount();

  /**
   * Returns false while the caller should start no transaction: dirty entries exceed their budget,
   * or the working set of a failed owner is being loaded.
   */
  boolean isWritable();

  /** Runs {@code action} later on the loop, once {@link #isWritable} is true. */
  void whenWritable(Runnable action);

  /** Returns how far the object store is behind this task's writes. A checkpoint lowers it. */
  UploadBacklog getUploadBacklog();

  /** Returns whether the backlog would be full after {@code expectedBytes} of further writes. */
  boolean wouldFillUploadBacklog(long expectedBytes);

  /** Returns the writes that count toward the backlog, including those that are uploaded. */
  long getWrittenBytes();

  /**
   * Captures the state at this call. Completes once its large runs are in the object store, and the
   * rest has been appended to {@code bundle}. No other checkpoint may start until that is uploaded.
   *
   * <p>Every run that the store uploads is listed by this call. It is uploaded during it, or
   * earlier if it is large or the disk is low. An object that one result lists and the next omits
   * is in no later result.
   */
  CompletableFuture<StoredState> checkpoint(Bundle bundle);

  /**
   * Reports that a result of {@link #checkpoint} is committed. Until then the store keeps the files
   * of its flushes, for a seed.
   */
  void confirmCheckpoint(StoredState state);

  /**
   * Opens the store's only feed. Its first delta, the <em>seed</em>, has all changes since the last
   * confirmed checkpoint. The result is empty if a full disk has cost the files for that, until a
   * later checkpoint is confirmed.
   */
  Optional<ChangeFeed> openChangeFeed();

  /** Opens a feed without a seed, for a standby that has this store's present state. */
  ChangeFeed resumeChangeFeed();

  /**
   * Closes this store, and turns its content into a standby at cut 0 without a copy. The result is
   * empty if a full disk has cost files that the last confirmed checkpoint lacks.
   */
  Optional<StandbyStore> demote();

  /**
   * Starts the background work for later checkpoints: to save the working set, and to fetch what
   * they should copy out of the bundles that {@code isSparse} accepts. Call it once per round.
   */
  void prepareCheckpoints(Predicate<String> isSparse);

  /**
   * Takes over the working set of the checkpoint that this store continues, before {@link
   * #activate}.
   */
  void adoptWorkingSet(List<ObjectRange> parts);

  /** Returns whether a checkpoint would differ from the last one, or none has been taken. */
  boolean hasChanges();

  /** Starts to fetch what a recovery will read. It writes no object, so any node may call it. */
  default void preloadState() {}

  /** Lets the store merge, download and upload runs. Call it once this node owns the task. */
  void activate();

  /**
   * Sets the epoch in the names of future runs. A run of an earlier epoch that the next checkpoint
   * omits is never uploaded or listed later, so the caller may delete such objects at any time.
   */
  void setEpoch(int epoch);

  /** Sets how the store finds the deadline of an entry. */
  default void setDeadlineReader(DeadlineReader reader) {}

  /** Lets the store drop the entries whose deadlines are no later than {@code time}. */
  default void advanceExpiryTime(long time) {}

  /**
   * Declares that the keys with this first byte are written once and seldom read later, like output
   * records. Their runs need no room on the disk.
   */
  default void markArchival(byte firstKeyByte) {}

  /** Returns the size of the runs and the dirty entries. */
  long getStateBytes();

  default StateFootprint estimateFootprint() {
    return new StateFootprint(getStateBytes(), 0);
  }

  long getCachedBytes();

  /**
   * Frees the cache. Pending futures and actions never complete. The local files stay available to
   * peers for a while.
   */
  @Override
  void close();
}
