package dev.ebb.log.replica;

import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.control.MetadataClient;
import dev.ebb.cluster.io.AlignedTimer;
import dev.ebb.cluster.io.Cancellable;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.metadata.Command;
import dev.ebb.cluster.metadata.LogCommand;
import dev.ebb.cluster.metadata.LogMetadata;
import dev.ebb.cluster.metadata.Segment;
import dev.ebb.log.SegmentId;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * Deletes a replica's segments once the metadata has dropped them. It relies only on facts that
 * never change back, so a stale answer can delay a deletion but not cause one.
 */
final class SegmentCollector implements AutoCloseable {
  private static final Duration PERIOD = Duration.ofSeconds(2);

  /** All replicas ask one leader, so those of a large cluster skip periods. */
  private static final int MEMBERS_PER_PERIOD = 64;

  private static final int MAX_PERIOD_COUNT = 10;

  private final EventLoop loop;
  private final SegmentTable segments;
  private final EventLoop metadataLoop;
  private final MetadataClient metadata;
  private final Set<Incarnation> pendingWriters = new HashSet<>();
  private final Cancellable timer;
  private volatile int memberCount;
  private int skippedPeriodCount;

  SegmentCollector(
      EventLoop loop, SegmentTable segments, EventLoop metadataLoop, MetadataClient metadata) {
    this.loop = loop;
    this.segments = segments;
    this.metadataLoop = metadataLoop;
    this.metadata = metadata;
    timer = new AlignedTimer(loop, PERIOD, this::queryLogs);
  }

  @Override
  public void close() {
    timer.cancel();
  }

  private void queryLogs() {
    if (++skippedPeriodCount < Math.min(memberCount / MEMBERS_PER_PERIOD, MAX_PERIOD_COUNT)) {
      return;
    }
    skippedPeriodCount = 0;
    for (SegmentId segment : segments.listSegments()) {
      Incarnation writer = segment.writer();
      if (pendingWriters.add(writer)) {
        metadataLoop.execute(
            () ->
                loop.whenSucceeded(
                    findGarbage(writer)
                        .thenCompose(isGarbage -> metadata.awaitUpload().thenApply(_ -> isGarbage)),
                    isGarbage -> collect(writer, isGarbage)));
      }
    }
  }

  /** Runs on {@link #metadataLoop}, and gives a test for the segment numbers of {@code writer}. */
  private CompletableFuture<Predicate<Long>> findGarbage(Incarnation writer) {
    memberCount = metadata.getMembers().size();
    return metadata
        .describeLog(writer)
        .thenCompose(
            log -> {
              if (log.isPresent()) {
                return CompletableFuture.completedFuture(number -> isGarbage(log.get(), number));
              }
              // An empty answer may predate the writer's join.
              return metadata
                  .submit(new Command.ChangeLog(new LogCommand.ConfirmDeletion(writer)))
                  .<Predicate<Long>>thenApply(outcome -> _ -> outcome.isAccepted());
            });
  }

  /** Keeps a segment that names other replicas: a repair may be about to name this one. */
  private static boolean isGarbage(LogMetadata log, long number) {
    boolean canBeRegistered = !log.isSealed() && number >= log.nextSegmentNumber();
    return !canBeRegistered && log.findSegment(number).map(Segment::isDiscarded).orElse(true);
  }

  private void collect(Incarnation writer, Predicate<Long> isGarbage) {
    pendingWriters.remove(writer);
    for (SegmentId segment : segments.listSegments()) {
      if (segment.writer().equals(writer) && isGarbage.test(segment.number())) {
        segments.deleteIfIdle(segment);
      }
    }
  }
}
