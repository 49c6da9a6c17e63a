package dev.ebb.log.recovery;

import dev.ebb.cluster.Address;
import dev.ebb.cluster.control.MetadataClient;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.io.Network;
import dev.ebb.cluster.metadata.LogMetadata;
import dev.ebb.cluster.metadata.Segment;
import dev.ebb.log.Members;
import dev.ebb.log.RecoveryMessage;
import dev.ebb.log.SegmentId;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Has the replicas of closed segments verify their files, and replace corrupt entries from each
 * other. Most segments are obsolete before their first scrub.
 */
final class SegmentScrubber implements AutoCloseable {
  private static final Duration INITIAL_DELAY = Duration.ofMinutes(1);
  private static final Duration PERIOD = Duration.ofMinutes(10);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(5);

  /** The schedule of one segment. */
  private static final class Scrub {
    long dueNanos;
    String failure = "";

    Scrub(long dueNanos) {
      this.dueNanos = dueNanos;
    }
  }

  private final EventLoop loop;
  private final MetadataClient metadata;
  private final RecoveryClient client;
  private Map<SegmentId, Scrub> scrubs = Map.of();
  private boolean isRunning;

  SegmentScrubber(EventLoop loop, Network network, MetadataClient metadata) {
    this.loop = loop;
    this.metadata = metadata;
    client = new RecoveryClient(loop, network);
  }

  /** Starts the most overdue scrub, unless one is running. */
  void reconcile(List<LogMetadata> logs) {
    long nowNanos = loop.getNanoTime();
    var remainingScrubs = new LinkedHashMap<SegmentId, Scrub>();
    long earliestNanos = nowNanos;
    Runnable startNext = () -> {};
    for (LogMetadata log : logs) {
      for (Segment segment : log.segments()) {
        Segment.Extent extent = segment.extent();
        if (extent != null && !segment.isDiscarded()) {
          var id = new SegmentId(log.writer(), segment.number());
          Scrub scrub = scrubs.getOrDefault(id, new Scrub(nowNanos + INITIAL_DELAY.toNanos()));
          remainingScrubs.put(id, scrub);
          if (scrub.dueNanos - earliestNanos < 0) {
            earliestNanos = scrub.dueNanos;
            startNext = () -> startScrub(scrub, id, segment, extent);
          }
        }
      }
    }
    scrubs = remainingScrubs;
    if (!isRunning) {
      startNext.run();
    }
  }

  /** Completes once every active replica has just read or stored all of {@code extent}. */
  CompletableFuture<Boolean> verifyCopies(SegmentId id, Segment segment, Segment.Extent extent) {
    List<Address> sources =
        segment.replicas().stream()
            .map(replica -> Members.getAddress(metadata, replica.node()))
            .toList();
    var verifications = new ArrayList<CompletableFuture<?>>();
    for (var replica : segment.replicas()) {
      if (Members.isActive(metadata, replica)) {
        var verification = new CompletableFuture<RecoveryMessage.Copied>();
        verifications.add(verification);
        client.call(
            Members.getAddress(metadata, replica.node()),
            new RecoveryMessage.Copy(id, extent, sources, /* isPaced= */ true),
            RecoveryMessage.Copied.class,
            verification::complete,
            reason ->
                verification.completeExceptionally(
                    new IOException(replica.node() + ": " + reason)));
      }
    }
    return CompletableFuture.allOf(verifications.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> true);
  }

  List<String> describeWaits() {
    return scrubs.entrySet().stream()
        .filter(entry -> !entry.getValue().failure.isEmpty())
        .map(entry -> "cannot verify " + entry.getKey() + ": " + entry.getValue().failure)
        .toList();
  }

  @Override
  public void close() {
    client.close();
  }

  private void startScrub(Scrub scrub, SegmentId id, Segment segment, Segment.Extent extent) {
    isRunning = true;
    loop.whenComplete(
        verifyCopies(id, segment, extent),
        _ -> endScrub(scrub, "", PERIOD),
        failure -> endScrub(scrub, String.valueOf(failure.getMessage()), RETRY_DELAY));
  }

  private void endScrub(Scrub scrub, String failure, Duration delay) {
    isRunning = false;
    scrub.failure = failure;
    scrub.dueNanos = loop.getNanoTime() + delay.toNanos();
  }
}
