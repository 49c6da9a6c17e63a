package dev.ebb.connectors.source;

import dev.ebb.cluster.catalog.Connector;
import dev.ebb.cluster.catalog.SourceAssignment;
import dev.ebb.cluster.catalog.TopicIdentity;
import dev.ebb.connectors.source.SourceResolver.Resolution;
import dev.ebb.connectors.source.SourceStore.Mark;
import dev.ebb.gateway.rpc.SourceWriter;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** Decides where each Kafka partition starts, and makes it known to its task. Calls block. */
record SourcePreparation(Connector connector, UpstreamTopic topic, SourceStore store, long nowMs) {
  SourceAssignment prepareAssignment() throws IOException, InterruptedException {
    SourceAssignment current = connector.assignment();
    if (current != null && connector.state() == Connector.State.PREPARED) {
      return extendAssignment(current);
    }
    Resolution source = new SourceResolver(connector, topic, store).resolveSource();
    String sourceId = source.sourceId();
    List<SourcePosition> positions = store.readPositions(sourceId, topic.getPartitionCount());
    var startTime = new Mark(sourceId + ":start-time", 0);
    long storedMs = readMark(startTime);
    long startTimeMs =
        StartPlanner.chooseStartTime(
            storedMs, connector.definition().options().startTimeMs(), positions);
    if (startTimeMs != storedMs && startTimeMs != SourceWriter.NO_OFFSET) {
      store.storeMarks(List.of(startTime), startTimeMs);
    }
    store.registerPartitions(sourceId, 0, topic.getPartitionCount());
    source
        .replaced()
        .forEach(each -> store.retirePartitions(each.sourceId(), each.partitionCount()));
    StartPlanner planner = createPlanner(sourceId, source.identity());
    SourceAssignment previous = source.previous();
    Long rewindTimeMs = connector.rewindTimeMs();
    if (rewindTimeMs != null) {
      return prepareRewind(
          planner,
          rewindTimeMs,
          StartPlanner.applyStarts(
              positions, previous == null ? List.of() : previous.startPositions()));
    }
    return previous != null && startTimeMs == storedMs
        ? planner.extendAssignment(previous, positions)
        : planner.createAssignment(Math.max(0, startTimeMs), positions, source.groupOffsets());
  }

  /** The copiers of the other partitions are running, and one of their tasks may be blocked. */
  private SourceAssignment extendAssignment(SourceAssignment current)
      throws IOException, InterruptedException {
    if (!current.identity().mayBe(topic.getIdentity())) {
      throw new IOException("the Kafka topic has changed its id during the preparation");
    }
    int partitionCount = topic.getPartitionCount();
    store.registerPartitions(current.sourceId(), current.getPartitionCount(), partitionCount);
    return createPlanner(current.sourceId(), topic.getIdentity())
        .extendAssignment(current, Collections.nCopies(partitionCount, SourcePosition.NONE));
  }

  /**
   * Recovered metadata can have a rewind that has begun or ended, so the tasks store its effect. A
   * partition that it has moved has its truncation count, and one that has stayed gets a mark with
   * that count.
   */
  private SourceAssignment prepareRewind(
      StartPlanner planner, long timeMs, List<SourcePosition> positions)
      throws IOException, InterruptedException {
    String sourceId = planner.sourceId();
    int truncationCount = allocateTruncationCount(sourceId, positions);
    List<Mark> stayMarks =
        IntStream.range(0, positions.size())
            .mapToObj(index -> new Mark(sourceId + ":stayed:" + index, index))
            .toList();
    List<Long> stayCounts = store.readMarks(stayMarks);
    IntPredicate isDone =
        index ->
            Math.max(stayCounts.get(index), positions.get(index).truncationCount())
                >= truncationCount;
    SourceAssignment rewound = planner.createRewind(timeMs, truncationCount, positions, isDone);
    store.storeMarks(
        stayMarks.stream()
            .filter(mark -> !isDone.test(mark.partition()))
            .filter(
                mark ->
                    SourcePosition.decodeStart(
                                rewound.startPositions().get(mark.partition()), false)
                            .truncationCount()
                        < truncationCount)
            .toList(),
        truncationCount);
    return rewound;
  }

  /**
   * Returns the count that orders the rewind after {@code positions}, which is the same each time.
   */
  private int allocateTruncationCount(String sourceId, List<SourcePosition> positions) {
    var own = new Mark(sourceId + ":rewind:" + connector.rewindId(), 0);
    long storedCount = connector.rewindId() == 0 ? SourceWriter.NO_OFFSET : readMark(own);
    if (storedCount != SourceWriter.NO_OFFSET) {
      return (int) storedCount;
    }
    var latest = new Mark(sourceId + ":rewind", 0);
    SourcePosition mark =
        StartPlanner.markRewind(
            connector.rewindId(), SourcePosition.decodeStart(readMark(latest), false), positions);
    store.storeMarks(List.of(latest), mark.encodeOffset());
    store.storeMarks(List.of(own), mark.truncationCount());
    return mark.truncationCount();
  }

  private long readMark(Mark mark) {
    return store.readMarks(List.of(mark)).getFirst();
  }

  private StartPlanner createPlanner(String sourceId, TopicIdentity identity) {
    return new StartPlanner(
        sourceId, identity, connector.definition().options().allowsLoss(), nowMs, topic);
  }
}
