package dev.ebb.log.replica;

import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.io.Network;
import dev.ebb.cluster.metadata.Segment;
import dev.ebb.log.Entry;
import dev.ebb.log.RecoveryMessage;
import dev.ebb.log.recovery.RecoveryClient;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** Extends a replica's copy of a segment with entries from other replicas, one read at a time. */
final class SegmentCopy {
  /** Limits a paced copy to about 20 MB/s. */
  private static final Duration PACING_DELAY = Duration.ofMillis(100);

  private final EventLoop loop;
  private final RecoveryClient client;
  private final RecoveryMessage.Copy request;
  private final StoredSegment segment;
  private final BooleanSupplier isNeeded;
  private final CompletableFuture<Segment.Extent> result = new CompletableFuture<>();

  SegmentCopy(
      EventLoop loop,
      Network network,
      RecoveryMessage.Copy request,
      StoredSegment segment,
      BooleanSupplier isNeeded) {
    this.loop = loop;
    this.client = new RecoveryClient(loop, network);
    this.request = request;
    this.segment = segment;
    this.isNeeded = isNeeded;
  }

  /** Returns a future that completes once the requested extent is durable here. */
  CompletableFuture<Segment.Extent> start() {
    segment.seal();
    loop.whenComplete(segment.verifyExtent(), this::fetchEntries, result::completeExceptionally);
    return result;
  }

  private void fetchEntries(Segment.Extent stored) {
    if (stored.covers(request.extent())) {
      result.complete(stored);
      return;
    }
    long index = stored.isEmpty() ? request.extent().startIndex() : stored.endIndex();
    var read =
        new RecoveryMessage.Read(
            request.segment(), new Segment.Extent(index, request.extent().endIndex()), null);
    client.readFromAny(
        request.sources().stream().map(source -> new RecoveryClient.Source(source, read)).toList(),
        entries -> storeEntries(index, entries),
        this::fail);
  }

  private void storeEntries(long firstIndex, List<Entry> entries) {
    if (!isNeeded.getAsBoolean()) {
      fail("the copy of " + request.segment() + " is no longer needed");
      return;
    }
    var appends = new CompletableFuture<?>[entries.size()];
    for (int offset = 0; offset < appends.length; offset++) {
      appends[offset] =
          segment.append(request.extent().startIndex(), firstIndex + offset, entries.get(offset));
    }
    Duration delay = request.isPaced() ? PACING_DELAY : Duration.ZERO;
    loop.whenComplete(
        CompletableFuture.allOf(appends).thenCompose(_ -> segment.findExtent()),
        stored -> loop.schedule(delay, () -> fetchEntries(stored)),
        result::completeExceptionally);
  }

  private void fail(String reason) {
    result.completeExceptionally(new IOException(reason));
  }
}
