package dev.ebb.log.replica;

import dev.ebb.cluster.io.EventLoop;
import dev.ebb.log.SegmentId;
import dev.ebb.log.replica.SegmentFormat.FileHeader;
import dev.ebb.log.replica.SegmentStore.SegmentFile;
import java.io.IOException;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The segments that a replica stores, of all writers. */
final class SegmentTable implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(SegmentTable.class);

  private final EventLoop loop;
  private final SegmentStore store;
  private final ReadQueue readQueue;
  private final Map<SegmentId, StoredSegment> segments = new LinkedHashMap<>();
  private final Set<SegmentId> pendingCreations = new HashSet<>();
  private boolean isClosed;

  /** Reads the header of each file in {@code store}, and blocks for that. */
  SegmentTable(EventLoop loop, SegmentStore store) throws IOException {
    this.loop = loop;
    this.store = store;
    readQueue = new ReadQueue(loop);
    for (SegmentFile file : store.loadFiles()) {
      var segment = new StoredSegment(loop, store, readQueue, file);
      // Only a segment that was already deleted once can have two files.
      if (segments.putIfAbsent(file.header().segment(), segment) != null) {
        segment.release();
      }
    }
  }

  @Nullable StoredSegment findSegment(SegmentId id) {
    StoredSegment segment = segments.get(id);
    if (segment != null && segment.isFileDeleted()) {
      deleteIfIdle(id); // The next copy then creates a new file.
    }
    return segments.get(id);
  }

  List<SegmentId> listSegments() {
    return List.copyOf(segments.keySet());
  }

  /** Durably stores an empty segment. The future fails if the segment exists. */
  CompletableFuture<StoredSegment> createSegment(SegmentId id, boolean isCopy) {
    if (segments.containsKey(id) || !pendingCreations.add(id)) {
      return CompletableFuture.failedFuture(new IOException(id + " already exists"));
    }
    var header = new FileHeader(id, loop.getRandom().nextLong(), isCopy);
    return loop.offload(() -> store.createFile(header))
        .whenComplete((_, _) -> pendingCreations.remove(id))
        .thenApply(this::addSegment);
  }

  void sealAll() {
    segments.values().forEach(StoredSegment::seal);
  }

  /** Deletes a segment, unless disk work on it is in progress. */
  void deleteIfIdle(SegmentId id) {
    StoredSegment segment = segments.get(id);
    if (segment == null || !segment.isIdle()) {
      return;
    }
    segments.remove(id);
    segment.seal();
    loop.whenComplete(
        loop.offload(
            () -> {
              segment.release();
              return id;
            }),
        _ -> {},
        failure -> LOG.warn("Cannot delete {}", id, failure));
  }

  @Override
  public void close() {
    isClosed = true;
    segments.values().forEach(SegmentTable::closeSegment);
    segments.clear();
  }

  private StoredSegment addSegment(SegmentFile file) {
    var segment = StoredSegment.ofNewFile(loop, store, readQueue, file);
    if (isClosed) {
      closeSegment(segment);
    } else {
      segments.put(file.header().segment(), segment);
    }
    return segment;
  }

  private static void closeSegment(StoredSegment segment) {
    try {
      segment.close();
    } catch (IOException e) {
      LOG.warn("Cannot close a segment file", e);
    }
  }
}
