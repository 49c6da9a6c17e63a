package dev.ebb.log.recovery;

import dev.ebb.cluster.control.MetadataClient;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.io.Network;
import dev.ebb.cluster.metadata.LogMetadata;
import dev.ebb.cluster.metadata.LogRange;
import dev.ebb.cluster.metadata.MetadataDelta;
import dev.ebb.log.DeltaParts;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.stream.Stream;

/** Reads the {@link MetadataDelta}s of a sealed log, after the durable end that a snapshot knew. */
public final class DeltaReader implements AutoCloseable {
  private final EventLoop loop;
  private final Queue<LogReader> readers = new ArrayDeque<>();
  private final List<MetadataDelta> deltas = new ArrayList<>();

  public DeltaReader(EventLoop loop, Network network, MetadataClient metadata, LogMetadata log) {
    this.loop = loop;
    var connections = RecoveryConnections.createBounded(loop, network);
    // One reader per segment, since the log may have gaps.
    log.segments().stream()
        .filter(segment -> !segment.isDiscarded())
        .flatMap(segment -> Stream.ofNullable(segment.extent()))
        .map(
            extent ->
                new LogRange(
                    log.writer(),
                    Math.max(extent.startIndex(), log.durableEndIndex()),
                    extent.endIndex()))
        .forEach(
            range ->
                readers.add(new LogReader(loop, connections, metadata, range, DeltaParts.TAG)));
    readNext();
  }

  public boolean isDone() {
    return readers.isEmpty();
  }

  public List<MetadataDelta> getDeltas() {
    return deltas;
  }

  /** Returns why the read is delayed, or an empty string. */
  public String describeWait() {
    return isDone() ? "" : readers.element().describeWait();
  }

  public void acceptLoss() {
    readers.forEach(LogReader::acceptLoss);
  }

  @Override
  public void close() {
    readers.forEach(LogReader::close);
  }

  private void readNext() {
    if (!isDone()) {
      loop.whenSucceeded(
          readers.element().readNext(),
          payloads -> {
            payloads.forEach(payload -> DeltaParts.decodePart(payload).ifPresent(deltas::add));
            if (payloads.isEmpty()) {
              readers.remove().close();
            }
            readNext();
          });
    }
  }
}
