package dev.ebb.log.replica;

import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.metadata.Segment;
import dev.ebb.log.AppendMessage;
import dev.ebb.log.Entry;
import dev.ebb.log.replica.SegmentStore.SegmentFile;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * A replica's copy of one segment. It has one write in progress at most, and entries that arrive
 * meanwhile share the next one. Segments write independently of each other.
 */
final class StoredSegment {
  private final EventLoop loop;
  private final SegmentStore store;
  private final ReadQueue readQueue;
  private final SegmentFile file;

  /** Opened by the first read, and used only by the read queue's work. */
  private volatile @Nullable SegmentIndex index;

  /** Null for a file of an earlier process or a damaged one, until its extent is needed. */
  private @Nullable CompletableFuture<Boolean> recovery;

  private Segment.Extent durableExtent = Segment.Extent.EMPTY;
  private long durablePosition = SegmentFormat.FILE_HEADER_BYTES;

  /** In a damaged file, intact entries may follow the durable extent up to this position. */
  private long scannedPosition;

  private long recoverableEndIndex;
  private long acknowledgedEndIndex;
  private long nextIndex;
  private @Nullable Batch runningBatch;
  private @Nullable Batch nextBatch;
  private int readCount;
  private boolean isSealed = true;
  private boolean isDamaged;
  private boolean isBehindWitness;

  /** The entries of one write, and the durable extent after it. */
  private record Batch(List<Entry> entries, CompletableFuture<Segment.Extent> completion) {}

  /** Wraps a file that an earlier process left. It is sealed, because its writer may be fenced. */
  StoredSegment(EventLoop loop, SegmentStore store, ReadQueue readQueue, SegmentFile file) {
    this.loop = loop;
    this.store = store;
    this.readQueue = readQueue;
    this.file = file;
  }

  /** Wraps a file that was just created. */
  static StoredSegment ofNewFile(
      EventLoop loop, SegmentStore store, ReadQueue readQueue, SegmentFile file) {
    var segment = new StoredSegment(loop, store, readQueue, file);
    segment.recovery = CompletableFuture.completedFuture(true);
    segment.isSealed = false;
    return segment;
  }

  /** Returns whether the writer must get no further acknowledgement. */
  boolean isSealed() {
    return isSealed;
  }

  void seal() {
    isSealed = true;
  }

  /**
   * Returns whether the file says nothing about the segment's end, since it is a copy or has lost
   * synced entries. {@link #findExtent} must have completed.
   */
  boolean isCopy() {
    return file.header().isCopy() || isBehindWitness;
  }

  /** Returns {@link SegmentIndex.Scan#recoverableEndIndex} for a file that was scanned, else 0. */
  long getRecoverableEndIndex() {
    return recoverableEndIndex;
  }

  /** Sets the value that later entries store, from {@link AppendMessage.Append}. */
  void setAcknowledgedEndIndex(long endIndex) {
    acknowledgedEndIndex = endIndex;
  }

  /** Returns whether corruption has cut the extent short, perhaps before acknowledged entries. */
  boolean isDamaged() {
    return isDamaged;
  }

  boolean isIdle() {
    return findLastBatch() == null && readCount == 0;
  }

  /** Returns the durable entries, which takes a scan the first time after a restart. */
  CompletableFuture<Segment.Extent> findExtent() {
    if (recovery == null || recovery.isCompletedExceptionally()) {
      recovery = submitRead(this::scanFile).thenApply(this::adoptScan);
    }
    return recovery.thenApply(_ -> durableExtent);
  }

  /** Like {@link #findExtent}, but scans the file again. The segment must be sealed. */
  CompletableFuture<Segment.Extent> verifyExtent() {
    Batch lastBatch = findLastBatch();
    if (lastBatch != null) {
      return lastBatch.completion().thenCompose(_ -> verifyExtent());
    }
    if (!durableExtent.isEmpty() && recovery != null && recovery.isDone()) {
      recovery = null;
    }
    return findExtent();
  }

  /** Returns whether the last scan has found that the open file has no name any more. */
  boolean isFileDeleted() {
    return recovery != null
        && recovery.state() == Future.State.FAILED
        && recovery.exceptionNow() instanceof NoSuchFileException;
  }

  /**
   * Appends entry {@code entryIndex}, unless it is a duplicate, and completes once it is durable.
   * For a file of an earlier process or a damaged one, {@link #findExtent} must have completed.
   */
  CompletableFuture<Segment.Extent> append(long startIndex, long entryIndex, Entry entry) {
    if (recovery == null || recovery.state() != Future.State.SUCCESS) {
      return CompletableFuture.failedFuture(new IOException("the segment must be scanned first"));
    }
    if (durableExtent.isEmpty() && findLastBatch() == null) {
      durableExtent = new Segment.Extent(startIndex, startIndex);
      nextIndex = startIndex;
    }
    if (startIndex != durableExtent.startIndex() || entryIndex > nextIndex) {
      return CompletableFuture.failedFuture(
          new IOException(
              "entry %d of a segment from %d does not follow the entries from %d to %d"
                  .formatted(entryIndex, startIndex, durableExtent.startIndex(), nextIndex)));
    }
    if (entryIndex == nextIndex) {
      enqueueEntry(entry);
    }
    Batch lastBatch = findLastBatch();
    return lastBatch != null
        ? lastBatch.completion()
        : CompletableFuture.completedFuture(durableExtent);
  }

  /** Reads the first entries of {@code extent}, with the parts of {@code tag} or, if null, all. */
  CompletableFuture<List<Entry>> read(Segment.Extent extent, @Nullable Long tag) {
    return findExtent()
        .thenCompose(
            stored -> {
              long limitPosition = Math.max(durablePosition, scannedPosition);
              return submitRead(() -> getOrOpenIndex().read(extent, tag, limitPosition))
                  .whenComplete(
                      (_, failure) -> {
                        if (failure != null
                            && failure.getCause() instanceof SegmentIndex.UnreadableEntryException
                            && stored.contains(extent.startIndex())) {
                          markDamaged();
                        }
                      });
            });
  }

  /** Gives the file back to the store. It blocks, and the segment must be idle. */
  void release() throws IOException {
    closeIndex();
    store.releaseFile(file);
  }

  void close() throws IOException {
    closeIndex();
    file.witness().close();
    file.content().close();
  }

  private @Nullable Batch findLastBatch() {
    return nextBatch != null ? nextBatch : runningBatch;
  }

  private void enqueueEntry(Entry entry) {
    if (nextBatch == null) {
      nextBatch = new Batch(new ArrayList<>(), new CompletableFuture<>());
      if (runningBatch == null) {
        loop.execute(this::writeNextBatch); // After the other entries that have been read.
      }
    }
    nextBatch.entries().add(entry);
    nextIndex++;
  }

  private void writeNextBatch() {
    Batch batch = nextBatch;
    runningBatch = batch;
    nextBatch = null;
    if (batch == null) {
      return;
    }
    long position = durablePosition;
    long firstIndex = durableExtent.endIndex();
    long knownEndIndex = acknowledgedEndIndex;
    loop.whenComplete(
        loop.offloadToConnection(
            () -> store.writeEntries(file, position, firstIndex, knownEndIndex, batch.entries())),
        endPosition -> {
          durablePosition = endPosition;
          durableExtent =
              new Segment.Extent(durableExtent.startIndex(), firstIndex + batch.entries().size());
          writeNextBatch();
          batch.completion().complete(durableExtent);
        },
        failure -> {
          Batch dependentBatch = nextBatch;
          isSealed = true;
          runningBatch = null;
          nextBatch = null;
          nextIndex = firstIndex;
          batch.completion().completeExceptionally(failure);
          if (dependentBatch != null) {
            dependentBatch.completion().completeExceptionally(failure);
          }
        });
  }

  private <T> CompletableFuture<T> submitRead(Callable<T> read) {
    readCount++;
    return readQueue.submit(read).whenComplete((_, _) -> readCount--);
  }

  /** Has the file scanned again, so that the replica stops claiming entries that it cannot read. */
  private void markDamaged() {
    isSealed = true;
    // A write in progress would restore the extent. The next read then fails in the same way.
    if (findLastBatch() == null && recovery != null && recovery.isDone()) {
      isDamaged = true;
      recovery = null;
    }
  }

  private SegmentIndex.Scan scanFile() throws IOException {
    // The earlier process may have stopped between a write and its sync.
    file.content().sync();
    store.repairHeader(file);
    return getOrOpenIndex().scan();
  }

  private boolean adoptScan(SegmentIndex.Scan scan) {
    isDamaged |= !durableExtent.isEmpty() && !scan.intactExtent().covers(durableExtent);
    durableExtent = scan.intactExtent();
    durablePosition = scan.intactEndPosition();
    scannedPosition = scan.endPosition();
    recoverableEndIndex = scan.recoverableEndIndex();
    isBehindWitness |= scan.endPosition() < file.witness().readEndPosition();
    nextIndex = durableExtent.endIndex();
    return true;
  }

  private SegmentIndex getOrOpenIndex() throws IOException {
    SegmentIndex openIndex = index;
    if (openIndex == null) {
      openIndex = new SegmentIndex(store.openForReading(file), file.header().salt());
      index = openIndex;
    }
    return openIndex;
  }

  private void closeIndex() throws IOException {
    SegmentIndex openIndex = index;
    if (openIndex != null) {
      openIndex.close();
    }
  }
}
