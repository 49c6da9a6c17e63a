package dev.ebb.state.engine;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Encoder;
import dev.ebb.state.ChangeFeed;
import dev.ebb.state.StoredState;
import dev.ebb.state.cache.ChangedEntries;
import dev.ebb.state.cache.HotEntryExport;
import dev.ebb.state.standby.ChunkKind;
import dev.ebb.state.standby.HeapBudget;
import java.io.IOException;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Queues a store's changes at each cut, and before each flush takes them off the dirty list. It
 * copies them to the heap while that has room. Otherwise it refers to the runs of a flush.
 */
final class StoreFeed implements ChangeFeed {
  private final StateServices services;
  private final StoreLayers layers;
  private final WorkingSet workingSet;
  private final StoredState base;
  private final ChangedEntries changes;
  private final HeapBudget.Account budget;
  private final Runnable onProgress;
  private final ArrayDeque<FeedSegment> segments = new ArrayDeque<>();

  private final NewlyHotEntries newlyHotEntries;
  private @Nullable HotEntryExport hotEntries;
  private long lastCut;
  private long lastReadCut;
  private long maxBacklogBytes = Long.MAX_VALUE;
  private boolean isClosed;

  /** Creates a feed whose reader has the store's present state. */
  StoreFeed(
      StateServices services, StoreLayers layers, WorkingSet workingSet, Runnable onProgress) {
    this.workingSet = workingSet;
    newlyHotEntries = new NewlyHotEntries(layers.cache().createHotEntries());
    this.services = services;
    this.layers = layers;
    this.onProgress = onProgress;
    base = layers.history().getBase();
    changes = layers.cache().getChangedEntries();
    budget = services.deltaBudget().openAccount();
    changes.setMark();
  }

  /** Queues all that the base lacks, and then the hot entries that its working set lacks. */
  void addSeed() {
    layers.history().listOutputs().forEach(this::addFlushed);
    changes.clearMark();
    workingSet.markStoredCopies(layers.history().getBase().workingSet());
    hotEntries = layers.cache().startExport();
    hotEntries.omitCleanEntries(workingSet::isMarkedAsStored);
  }

  /** Call it at the first read of a stored entry. */
  void recordFirstRead(Bytes key) {
    if (!isClosed && !workingSet.hasCopy(key)) {
      newlyHotEntries.addKey(key);
    }
  }

  @Override
  public StoredState getBase() {
    return base;
  }

  @Override
  public long cut() {
    return addCut(ChunkKind.CUT);
  }

  @Override
  public long cutAtCheckpoint() {
    return addCut(ChunkKind.CHECKPOINT_CUT);
  }

  @Override
  public Bytes readChunk(int maxBytes) throws IOException {
    requireUsable();
    int limit = Math.max(maxBytes, 1);
    Bytes chunk = segments.isEmpty() ? readHotEntries(limit) : readChanges(limit);
    onProgress.run();
    return chunk;
  }

  @Override
  public Bytes readNewlyHotEntries(int maxBytes) {
    requireUsable();
    var chunk = new Encoder();
    if (segments.isEmpty()) { // See readHotEntries.
      newlyHotEntries.appendEntries(chunk, maxBytes);
    }
    return chunk.getSize() == 0 ? Bytes.EMPTY : ChunkKind.HOT_ENTRIES.encodeChunk(chunk);
  }

  @Override
  public long getLastReadCut() {
    return lastReadCut;
  }

  @Override
  public long getBacklogBytes() {
    return changes.getByteCount() + sumQueuedBytes();
  }

  @Override
  public long getRemainingHotBytes() {
    return hotEntries == null ? 0 : hotEntries.getRemainingCleanBytes();
  }

  @Override
  public boolean hasUnlistedObjects() {
    return !layers.runSet().unlistedObjects.isEmpty();
  }

  @Override
  public void limitBacklogBytes(long byteCount) {
    maxBacklogBytes = byteCount;
    onProgress.run();
  }

  @Override
  public void close() {
    if (!isClosed) {
      isClosed = true;
      stopHotEntries();
      segments.forEach(FeedSegment::release);
      segments.clear();
      onProgress.run();
    }
  }

  boolean isClosed() {
    return isClosed;
  }

  boolean isOverLimit() {
    return !isClosed && maxBacklogBytes != Long.MAX_VALUE && getBacklogBytes() > maxBacklogBytes;
  }

  boolean isWaitingForFlush() {
    return segments.peek() instanceof FeedSegment.Flushed flushed && !flushed.isWritten();
  }

  /** Call it before the dirty entries are taken for {@code output}. */
  void recordFlush(FlushOutput output) {
    if (!isClosed && !tryCopyChanges()) {
      output.keepsTombstones = true;
      addFlushed(output);
    }
  }

  private long addCut(ChunkKind kind) {
    requireUsable();
    if (!tryCopyChanges()) {
      layers.flusher().flush();
    }
    segments.add(new FeedSegment.Cut(kind));
    return ++lastCut;
  }

  private boolean tryCopyChanges() {
    long reservedBytes = changes.getByteCount();
    if (!budget.tryReserve(reservedBytes)) {
      return false;
    }
    if (reservedBytes > 0) {
      segments.add(
          new FeedSegment.Copied(changes.takeEntries(), () -> budget.release(reservedBytes)));
    }
    return true;
  }

  private void addFlushed(FlushOutput output) {
    segments.add(new FeedSegment.Flushed(output, services.background()));
  }

  private long sumQueuedBytes() {
    return segments.stream().mapToLong(FeedSegment::getRemainingBytes).sum();
  }

  /** A chunk has the entries of one segment, whose keys are distinct and so need no order. */
  private Bytes readChanges(int maxBytes) throws IOException {
    FeedSegment first = segments.element();
    var chunk =
        new Encoder((int) Math.min(first.getRemainingBytes(), maxBytes) + maxBytes / 64 + 1);
    while (!segments.isEmpty()
        && (chunk.getSize() == 0 || segments.element() instanceof FeedSegment.Cut)
        && segments.element().appendEntries(chunk, maxBytes)) {
      FeedSegment segment = segments.remove();
      segment.release();
      if (segment instanceof FeedSegment.Cut(ChunkKind kind)) {
        lastReadCut++;
        return kind.encodeChunk(chunk);
      }
    }
    return chunk.getSize() == 0 ? Bytes.EMPTY : ChunkKind.CHANGES.encodeChunk(chunk);
  }

  /** With nothing queued, each clean entry has the value that the chunks so far give its key. */
  private Bytes readHotEntries(int maxBytes) {
    if (hotEntries == null) {
      return Bytes.EMPTY;
    }
    var chunk = new Encoder();
    hotEntries.appendCleanEntries(chunk, maxBytes);
    if (hotEntries.getRemainingCleanBytes() == 0) {
      stopHotEntries();
    }
    return ChunkKind.HOT_ENTRIES.encodeChunk(chunk);
  }

  private void stopHotEntries() {
    if (hotEntries != null) {
      hotEntries = null;
      layers.cache().stopExport();
    }
  }

  private void requireUsable() {
    if (isClosed || layers.cache().isInTransaction()) {
      throw new IllegalStateException(
          "change feed of " + layers.runSet() + (isClosed ? " is closed" : " is in a transaction"));
    }
  }
}
