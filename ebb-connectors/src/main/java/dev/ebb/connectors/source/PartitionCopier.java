package dev.ebb.connectors.source;

import dev.ebb.cluster.catalog.SourceAssignment;
import dev.ebb.cluster.control.ConnectorReport.Problem;
import dev.ebb.cluster.control.ConnectorReport.Severity;
import dev.ebb.connectors.common.ConnectorException;
import dev.ebb.gateway.batch.KafkaBatchDecoder;
import dev.ebb.runtime.eventtime.SourceReport;
import java.util.Objects;
import java.util.Optional;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.jspecify.annotations.Nullable;

/**
 * Copies one Kafka partition into its task during one epoch, with the reports from which the task
 * tells a backlog from silence.
 */
final class PartitionCopier {
  /** While a partition is idle, windows close up to about three of these later. */
  private static final long HEARTBEAT_INTERVAL_MS = 500;

  /** The partition ended at {@code offset} at some moment after {@code timeMs}, by Ebb's clock. */
  private record EndOffset(long offset, long timeMs) {}

  private final TopicPartition partition;
  private final long producerId;
  private final TaskFeed feed;
  private final SourceBudget budget;

  /** Null until the task has answered with its position. */
  private @Nullable PartitionReader reader;

  private @Nullable Problem problem;
  private EndOffset latestEnd = new EndOffset(0, 0);
  private EndOffset pendingEnd = latestEnd;
  private long stableOffset = Long.MAX_VALUE;
  private long caughtUpTimeMs;
  private long reportIntervalIndex;
  private long connectionCount = -1;
  private boolean isAwaitingBroker;

  PartitionCopier(TopicPartition partition, long producerId, TaskFeed feed, SourceBudget budget) {
    this.partition = partition;
    this.producerId = producerId;
    this.feed = feed;
    this.budget = budget;
  }

  /** Continues at the stored position, unless the assignment's is later. */
  void start(SourceAssignment assignment, boolean allowsLoss, KafkaBatchDecoder decoder) {
    long startTimeMs = StartPlanner.getStartTimeMs(assignment);
    SourcePosition start =
        SourcePosition.decodeStart(
            assignment.startPositions().get(partition.partition()), startTimeMs > 0);
    feed.readPosition(
        stored ->
            stored.ifPresentOrElse(
                position -> {
                  reader =
                      new PartitionReader(partition, position, startTimeMs, allowsLoss, decoder);
                  if (position.encodeOffset() == 0
                      || position.encodeOffset() < start.encodeOffset()) {
                    reader.seekToStart(start);
                  }
                },
                () ->
                    problem =
                        new Problem(
                            Severity.FAILED,
                            "the task of " + partition + " has too many sources")));
  }

  TopicPartition getPartition() {
    return partition;
  }

  TaskFeed getFeed() {
    return feed;
  }

  @Nullable Problem getProblem() {
    return problem;
  }

  long getLagRecords() {
    return Math.max(0, latestEnd.offset - Math.max(0, feed.getAcknowledgedOffset()));
  }

  long takeSkippedRecords() {
    return reader == null ? 0 : reader.takeSkippedRecords();
  }

  /** Returns whether a new copier must take over, and ask the task for its position. */
  boolean needsRestart() {
    return feed.hasEnded();
  }

  boolean canFetch() {
    return reader != null
        && !hasFailed()
        && !isAwaitingBroker
        && !reader.hasBatches()
        && feed.hasRoom();
  }

  /** Returns whether a fetch would not have to wait for new records. */
  boolean isBehind() {
    return reader != null && problem == null && reader.getFetchOffset() < stableOffset;
  }

  /** The copier then waits for one of the {@code handle} methods. */
  FetchRequest.PartitionData beginFetch(Uuid topicId, Optional<Integer> leaderEpoch) {
    isAwaitingBroker = true;
    return new FetchRequest.PartitionData(
        topicId,
        getReader().getFetchOffset(),
        FetchRequest.INVALID_LOG_START_OFFSET,
        budget.getFetchBytes(),
        leaderEpoch,
        getReader().getFetchedEpoch());
  }

  /**
   * Handles a response without an error, to a request that was sent after {@code requestTimeMs}.
   */
  void handleResponse(
      FetchResponseData.PartitionData response, long requestTimeMs, long latestConnectionCount) {
    isAwaitingBroker = false;
    problem = null;
    PartitionReader current = getReader();
    boolean hasReconnected = connectionCount != latestConnectionCount;
    connectionCount = latestConnectionCount;
    if (FetchResponse.isDivergingEpoch(response)) {
      runStep(() -> current.handleDivergence(response.divergingEpoch().endOffset()));
    } else if (hasReconnected && !current.isVerifying()) {
      current.seekToLastRecord();
    } else {
      latestEnd = new EndOffset(response.highWatermark(), requestTimeMs);
      stableOffset = response.lastStableOffset();
      runStep(() -> current.addBatches(CommittedBatches.listBatches(response)));
      sendRecords();
      // All partitions report in the same tick, so that one commit serves them.
      if (problem == null
          && feed.hasRoom()
          && reportIntervalIndex != requestTimeMs / HEARTBEAT_INTERVAL_MS) {
        sendChunk(new ChunkBuilder(), current.getReadOffset());
      }
    }
  }

  void handleOutOfRange(long startOffset, long endOffset, long nowMs) {
    isAwaitingBroker = false;
    runStep(() -> getReader().handleOutOfRange(startOffset, endOffset, nowMs));
  }

  /** Ends a fetch without a result. The next one waits for a tick. */
  void handleFailure(@Nullable Problem cause) {
    isAwaitingBroker = false;
    stableOffset = 0;
    problem = cause;
  }

  /** Updates the lag of a partition that does not fetch. */
  void recordEndOffset(long offset, long requestTimeMs) {
    if (requestTimeMs > latestEnd.timeMs) {
      latestEnd = new EndOffset(offset, requestTimeMs);
    }
  }

  long getEndOffsetTimeMs() {
    return latestEnd.timeMs;
  }

  /** Sends the fetched records for which the task has room, and returns whether there were any. */
  boolean sendRecords() {
    boolean hasSent = false;
    while (reader != null && reader.hasBatches() && feed.hasRoom()) {
      PartitionReader current = reader;
      long readOffset = current.getReadOffset();
      var chunk = new ChunkBuilder();
      runStep(() -> current.fillChunk(chunk, budget.getWindowBytes()));
      if (!chunk.isEmpty()) {
        sendChunk(chunk, readOffset);
        hasSent = true;
      }
    }
    return hasSent;
  }

  void close() {
    feed.close();
    if (reader != null) {
      reader.discardBatches();
    }
  }

  /** Earlier chunks have delivered all before {@code readOffset}. */
  private void sendChunk(ChunkBuilder chunk, long readOffset) {
    // The first catch-up ends a table's load, so its rows must have reached the other tasks too.
    long reachedOffset = caughtUpTimeMs == 0 ? feed.findFlushedOffset(readOffset) : readOffset;
    // Under steady load the latest end is never reached, so an earlier one stays the goal.
    if (reachedOffset >= pendingEnd.offset) {
      caughtUpTimeMs = (reachedOffset >= latestEnd.offset ? latestEnd : pendingEnd).timeMs;
      pendingEnd = latestEnd;
    }
    SourcePosition end = getReader().getPosition();
    reportIntervalIndex = latestEnd.timeMs / HEARTBEAT_INTERVAL_MS;
    var report =
        new SourceReport(
            producerId,
            partition.topic(),
            partition.partition(),
            caughtUpTimeMs,
            Math.max(0, latestEnd.offset - end.offset()),
            chunk.getMaxTimestampMs(),
            /* isRetired= */ false);
    feed.sendChunk(chunk, report, readOffset, end);
  }

  /** Kafka's decoders throw various exceptions at malformed batches. */
  private void runStep(Runnable step) {
    try {
      step.run();
    } catch (RuntimeException failure) {
      Problem cause = ConnectorException.toProblem(failure, Severity.RETRYING);
      problem =
          failure instanceof ConnectorException
              ? cause
              : new Problem(cause.severity(), "cannot read " + partition + ": " + cause.message());
      getReader().seekToLastRecord();
    }
  }

  private boolean hasFailed() {
    return problem != null && problem.severity() != Severity.RETRYING;
  }

  private PartitionReader getReader() {
    return Objects.requireNonNull(reader);
  }
}
