package dev.ebb.connectors.source;

import dev.ebb.cluster.catalog.SourceAssignment;
import dev.ebb.cluster.catalog.TopicIdentity;
import dev.ebb.connectors.common.ConnectorException;
import dev.ebb.gateway.rpc.SourceWriter;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the offsets at which a source starts. A copier fails at an offset that retention has
 * deleted, or reports it as skipped, so only a first run takes the oldest record for the first one.
 */
record StartPlanner(
    String sourceId, TopicIdentity identity, boolean allowsLoss, long nowMs, OffsetLister kafka) {
  private static final Logger LOG = LoggerFactory.getLogger(StartPlanner.class);

  /**
   * Lists Kafka's offsets by partition, for a timestamp of its protocol. It has -1 where no record
   * has reached a requested time.
   */
  interface OffsetLister {
    List<Long> listOffsets(long timestamp) throws IOException, InterruptedException;
  }

  /**
   * Returns the start time that the cluster must keep, in which 0 is the oldest record. A
   * supervisor's restart repeats the option, so only a request for another time is refused.
   *
   * @param storedMs {@link SourceWriter#NO_OFFSET} if no run has stored one
   */
  static long chooseStartTime(
      long storedMs, @Nullable Long requestedMs, List<SourcePosition> positions) {
    boolean isAtStart = positions.stream().allMatch(position -> position.encodeOffset() == 0);
    if (requestedMs == null) {
      return isAtStart ? Math.max(0, storedMs) : storedMs;
    }
    if (isAtStart || requestedMs == storedMs) {
      return requestedMs;
    }
    if (storedMs == SourceWriter.NO_OFFSET) {
      LOG.warn("--start-time does not move the partitions that an earlier release has copied");
      return requestedMs;
    }
    // A source that has only skipped records can still start later.
    if (requestedMs < storedMs
        || positions.stream()
            .anyMatch(each -> each.encodeOffset() > 0 && !each.isAwaitingStart())) {
      throw ConnectorException.createRefusal(
          "--start-time %s cannot move this source, which started at %s; omit it to continue, or use 'ebb connect rewind'"
              .formatted(
                  Instant.ofEpochMilli(requestedMs),
                  storedMs == 0 ? "the oldest record" : Instant.ofEpochMilli(storedMs)));
    }
    return requestedMs;
  }

  /**
   * Partitions after the last one with a position were added since the first run.
   *
   * @param copiedOffsets by partition, the offset before which another source has copied the
   *     records
   */
  SourceAssignment createAssignment(
      long startTimeMs, List<SourcePosition> positions, Map<Integer, Long> copiedOffsets)
      throws IOException, InterruptedException {
    int firstAddedIndex =
        IntStream.range(0, positions.size())
            .filter(index -> positions.get(index).offset() != SourceWriter.NO_OFFSET)
            .map(index -> index + 1)
            .max()
            .orElse(positions.size());
    List<Long> offsets =
        findOffsets(
            startTimeMs,
            index ->
                index < firstAddedIndex && positions.get(index).offset() == SourceWriter.NO_OFFSET);
    // A copied offset that retention has passed makes the copier fail.
    copiedOffsets.forEach(
        (index, offset) ->
            offsets.set(index, startTimeMs == 0 ? offset : Math.max(offset, offsets.get(index))));
    return new SourceAssignment(
        sourceId, startTimeMs, selectUnstarted(offsets, positions, 0), identity);
  }

  /**
   * Returns the time whose first record a partition awaits, or 0. A rewind ends that wait, and
   * release 0.4.0 stored the rewind's time in its place.
   */
  static long getStartTimeMs(SourceAssignment assignment) {
    boolean isRewound =
        assignment.startPositions().stream()
            .anyMatch(encoded -> SourcePosition.decodeStart(encoded, false).truncationCount() > 0);
    return isRewound ? 0 : assignment.startTimeMs();
  }

  SourceAssignment extendAssignment(SourceAssignment previous, List<SourcePosition> positions)
      throws IOException, InterruptedException {
    long startTimeMs = getStartTimeMs(previous);
    var startPositions = new ArrayList<>(previous.startPositions());
    if (positions.size() > startPositions.size()) {
      startPositions.addAll(
          selectUnstarted(findOffsets(startTimeMs, _ -> false), positions, startPositions.size()));
    }
    return new SourceAssignment(sourceId, startTimeMs, startPositions, identity);
  }

  /**
   * Returns how far each partition is, with the start positions that no task has stored yet. Only a
   * source without {@code starts} has partitions without a position.
   */
  static List<SourcePosition> applyStarts(List<SourcePosition> positions, List<Long> starts) {
    if (starts.isEmpty()) {
      return positions;
    }
    return IntStream.range(0, positions.size())
        .mapToObj(
            index ->
                SourcePosition.decodeStart(
                    Math.max(
                        positions.get(index).encodeOffset(),
                        index < starts.size() ? starts.get(index) : 0),
                    false))
        .toList();
  }

  /**
   * Returns what the input topic must store for a rewind: its id as the offset, and a truncation
   * count that orders it after {@code positions}. Recovered metadata can have a rewind that has
   * begun, which then keeps its count.
   */
  static SourcePosition markRewind(
      long rewindId, SourcePosition storedMark, List<SourcePosition> positions) {
    long id = Math.floorMod(rewindId, SourcePosition.OFFSET_RANGE);
    if (rewindId != 0 && storedMark.offset() == id) {
      return storedMark;
    }
    int count =
        positions.stream()
            .mapToInt(SourcePosition::truncationCount)
            .reduce(storedMark.truncationCount(), Math::max);
    return new SourcePosition(id, count + 1, null, false);
  }

  /**
   * Moves the partitions for which the rewind is not done. One that has not reached {@code timeMs}
   * stays, unless loss is allowed. It keeps its count, since its copier may have advanced since.
   */
  SourceAssignment createRewind(
      long timeMs, int truncationCount, List<SourcePosition> positions, IntPredicate isDone)
      throws IOException, InterruptedException {
    List<Long> oldestOffsets = findOffsets(0, _ -> true);
    List<Long> offsets = findOffsets(timeMs, _ -> true);
    var startPositions = new ArrayList<Long>();
    for (int index = 0; index < positions.size(); index++) {
      SourcePosition current = positions.get(index);
      long reachedOffset =
          current.offset() == SourceWriter.NO_OFFSET ? oldestOffsets.get(index) : current.offset();
      long offset = offsets.get(index);
      boolean isMoved =
          !isDone.test(index) && (offset < reachedOffset || (offset > reachedOffset && allowsLoss));
      SourcePosition start =
          isMoved
              ? new SourcePosition(offset, truncationCount, null, false)
              : current.advanceTo(reachedOffset);
      startPositions.add(start.encodeOffset());
    }
    return new SourceAssignment(sourceId, 0, startPositions, identity);
  }

  private static List<Long> selectUnstarted(
      List<Long> offsets, List<SourcePosition> positions, int firstIndex) {
    return IntStream.range(firstIndex, positions.size())
        .mapToObj(index -> positions.get(index).encodeOffset() == 0 ? offsets.get(index) : 0L)
        .toList();
  }

  private List<Long> findOffsets(long timeMs, IntPredicate maySkipDeleted)
      throws IOException, InterruptedException {
    List<Long> starts = kafka.listOffsets(ListOffsetsRequest.EARLIEST_TIMESTAMP);
    // The ends come first, or a record that arrives between the two requests would be skipped.
    List<Long> ends = timeMs == 0 ? starts : kafka.listOffsets(ListOffsetsRequest.LATEST_TIMESTAMP);
    List<Long> firsts = timeMs == 0 ? starts : kafka.listOffsets(timeMs);
    var offsets = new ArrayList<Long>();
    for (int index = 0; index < starts.size(); index++) {
      long offset = firsts.get(index) < 0 ? ends.get(index) : firsts.get(index);
      // Unless an earlier record remains, the deleted ones may have reached the start time.
      boolean mayHaveLostRecords = timeMs <= nowMs && offset <= starts.get(index);
      offsets.add(mayHaveLostRecords && !maySkipDeleted.test(index) ? 0 : offset);
    }
    return offsets;
  }
}
