package dev.ebb.log.replica;

import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.io.Cancellable;
import dev.ebb.cluster.io.Connection;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.io.Network;
import dev.ebb.cluster.io.Receiver;
import dev.ebb.cluster.metadata.Segment;
import dev.ebb.log.RecoveryMessage;
import dev.ebb.log.SegmentId;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** A replica's side of {@link RecoveryMessage}. */
final class RecoveryService implements Receiver<RecoveryMessage> {
  private static final Duration HEARTBEAT_PERIOD = Duration.ofMillis(250);

  private final EventLoop loop;
  private final Network network;
  private final SegmentTable segments;
  private final IncarnationFiles incarnations;
  private final Incarnation self;
  private final List<Long> unrestartedTokens;

  RecoveryService(
      EventLoop loop,
      Network network,
      SegmentTable segments,
      IncarnationFiles incarnations,
      Incarnation self,
      List<Long> unrestartedTokens) {
    this.loop = loop;
    this.network = network;
    this.segments = segments;
    this.incarnations = incarnations;
    this.self = self;
    this.unrestartedTokens = unrestartedTokens;
  }

  @Override
  public void onMessage(Connection<RecoveryMessage> connection, RecoveryMessage message) {
    CompletableFuture<RecoveryMessage> response =
        switch (message) {
          case RecoveryMessage.Seal request -> sealSegments(request);
          case RecoveryMessage.ListSegments _ -> listSegments();
          case RecoveryMessage.Read request -> readEntries(request);
          case RecoveryMessage.Copy request -> copySegment(request, connection);
          default -> CompletableFuture.failedFuture(new IOException("the message is no request"));
        };
    Cancellable heartbeat =
        loop.schedulePeriodically(
            HEARTBEAT_PERIOD, () -> connection.send(new RecoveryMessage.Pending()));
    Consumer<RecoveryMessage> respond =
        result -> {
          heartbeat.cancel();
          connection.send(result);
        };
    loop.whenComplete(
        response,
        respond,
        failure -> respond.accept(new RecoveryMessage.Failure(failure.toString())));
  }

  private CompletableFuture<RecoveryMessage> sealSegments(RecoveryMessage.Seal request) {
    var extents = new TreeMap<Long, Segment.Extent>();
    var copiedNumbers = new ArrayList<Long>();
    var recoverableEndIndexes = new TreeMap<Long, Long>();
    var damagedNumbers = new ArrayList<Long>();
    var lookups = new ArrayList<CompletableFuture<?>>();
    for (long number : request.numbers()) {
      StoredSegment segment = segments.findSegment(new SegmentId(request.writer(), number));
      if (segment != null) {
        segment.seal();
        if (segment.isDamaged()) {
          damagedNumbers.add(number);
        }
        lookups.add(
            segment
                .findExtent()
                .thenAccept(
                    extent -> {
                      extents.put(number, extent);
                      if (segment.isCopy()) {
                        copiedNumbers.add(number);
                      }
                      recoverableEndIndexes.put(number, segment.getRecoverableEndIndex());
                    }));
      }
    }
    return CompletableFuture.allOf(lookups.toArray(CompletableFuture<?>[]::new))
        .thenApply(
            _ ->
                new RecoveryMessage.Sealed(
                    self,
                    extents,
                    recoverableEndIndexes,
                    copiedNumbers,
                    damagedNumbers,
                    unrestartedTokens));
  }

  private CompletableFuture<RecoveryMessage> listSegments() {
    var files = new ArrayList<CompletableFuture<RecoveryMessage.SegmentList.File>>();
    for (SegmentId id : segments.listSegments()) {
      StoredSegment segment = segments.findSegment(id);
      if (segment != null) {
        files.add(
            segment
                .findExtent()
                .thenApply(
                    extent -> new RecoveryMessage.SegmentList.File(id, extent, segment.isCopy())));
      }
    }
    return CompletableFuture.allOf(files.toArray(CompletableFuture<?>[]::new))
        .thenCombine(
            loop.offload(incarnations::listTokens),
            (_, tokens) ->
                new RecoveryMessage.SegmentList(
                    self, files.stream().map(CompletableFuture::join).toList(), tokens));
  }

  private CompletableFuture<RecoveryMessage> readEntries(RecoveryMessage.Read request) {
    StoredSegment segment = segments.findSegment(request.segment());
    if (segment == null) {
      return CompletableFuture.completedFuture(
          new RecoveryMessage.Failure("it does not have " + request.segment()));
    }
    return segment.read(request.extent(), request.tag()).thenApply(RecoveryMessage.Entries::new);
  }

  private CompletableFuture<RecoveryMessage> copySegment(
      RecoveryMessage.Copy request, Connection<RecoveryMessage> requester) {
    StoredSegment existing = segments.findSegment(request.segment());
    CompletableFuture<StoredSegment> target =
        existing != null
            ? CompletableFuture.completedFuture(existing)
            : segments.createSegment(request.segment(), /* isCopy= */ true);
    return target
        .thenCompose(
            segment ->
                new SegmentCopy(
                        loop,
                        network,
                        request,
                        segment,
                        () ->
                            requester.isOpen()
                                && segment.equals(segments.findSegment(request.segment())))
                    .start())
        .thenApply(_ -> new RecoveryMessage.Copied(self));
  }
}
