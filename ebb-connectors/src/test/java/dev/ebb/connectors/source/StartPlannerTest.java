package dev.ebb.connectors.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ebb.cluster.catalog.SourceAssignment;
import dev.ebb.cluster.catalog.TopicIdentity;
import dev.ebb.connectors.common.ConnectorException;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Each of three partitions has the offsets from 10 to 19, whose timestamps are 1000 times as large.
 */
class StartPlannerTest {
  private static final long NOW_MS = 100_000;
  private static final TopicIdentity IDENTITY = new TopicIdentity("cluster", "id");
  private static final SourcePosition NONE = SourcePosition.NONE;
  private static final SourcePosition COPIED = new SourcePosition(12, 0, null, false);
  private static final SourcePosition SKIPPED = new SourcePosition(12, 0, null, true);

  @ParameterizedTest
  @CsvSource({"0, 10", "5000, 10", "15000, 15", "50000, 20"})
  void startsAFirstRunAtItsTime(long timeMs, long expectedOffset) throws Exception {
    assertThat(
            createPlanner(false)
                .createAssignment(timeMs, List.of(NONE, NONE, NONE), Map.of())
                .startPositions())
        .containsOnly(expectedOffset);
  }

  /** Offset 0 is deleted, so the copier fails, or reports the records that it skips. */
  @ParameterizedTest
  @CsvSource({
    "0, false, 0",
    "0, true, 0",
    "5000, false, 0",
    "15000, false, 15",
    "200000, false, 20"
  })
  void skipsDeletedRecordsOfAnAddedPartitionOnlyIfTheyCannotMatter(
      long timeMs, boolean allowsLoss, long expectedOffset) throws Exception {
    StartPlanner planner = createPlanner(allowsLoss);
    List<SourcePosition> positions = List.of(COPIED, COPIED, NONE);

    assertThat(planner.createAssignment(timeMs, positions, Map.of()).startPositions())
        .containsExactly(0L, 0L, expectedOffset);
    assertThat(
            planner
                .extendAssignment(
                    new SourceAssignment("id", timeMs, List.of(3L, 4L), IDENTITY), positions)
                .startPositions())
        .containsExactly(3L, 4L, expectedOffset);
  }

  @Test
  void ordersARewindAfterTheStoredPositions() throws Exception {
    List<SourcePosition> positions =
        StartPlanner.applyStarts(
            List.of(COPIED, COPIED.truncateTo(12), NONE), List.of(0L, 0L, 12L));
    int truncationCount = StartPlanner.markRewind(7, NONE, positions).truncationCount();

    assertThat(
            createPlanner(false)
                .createRewind(11_000, truncationCount, positions, _ -> false)
                .startPositions())
        .map(encoded -> SourcePosition.decodeStart(encoded, false))
        .containsOnly(new SourcePosition(11, 2, null, false));
  }

  @ParameterizedTest
  @CsvSource({"false, 12 5 10", "true, 15 15 15"})
  void rewindSkipsRetainedRecordsOnlyIfLossIsAllowed(boolean allowsLoss, String expectedOffsets)
      throws Exception {
    List<SourcePosition> positions = List.of(COPIED, new SourcePosition(5, 0, null, false), NONE);

    assertThat(
            createPlanner(allowsLoss)
                .createRewind(15_000, 1, positions, _ -> false)
                .startPositions())
        .map(encoded -> Long.toString(SourcePosition.decodeStart(encoded, false).offset()))
        .containsExactly(expectedOffsets.split(" "));
  }

  /** The copier of the previous revision may run on while the rewind is prepared. */
  @Test
  void rewindDoesNotReturnAPartitionThatStaysToItsEarlierOffset() throws Exception {
    List<Long> starts =
        createPlanner(false).createRewind(15_000, 1, List.of(COPIED), _ -> false).startPositions();

    assertThat(StartPlanner.applyStarts(List.of(COPIED.advanceTo(14)), starts))
        .containsExactly(COPIED.advanceTo(14));
  }

  @Test
  void ordersTheMarkOfARewindAfterOneThatMovedNoPartition() {
    SourcePosition first = StartPlanner.markRewind(8, NONE, List.of(COPIED));

    assertThat(StartPlanner.markRewind(7, first, List.of(COPIED)).encodeOffset())
        .isGreaterThan(first.encodeOffset());
  }

  @Test
  void rewindPassesDeletedRecordsOnlyBeforeTheFirstStart() throws Exception {
    List<SourcePosition> positions = StartPlanner.applyStarts(List.of(NONE, NONE), List.of(0L));
    List<SourcePosition> unstarted = StartPlanner.applyStarts(List.of(NONE), List.of());

    assertThat(List.of(positions, unstarted))
        .flatMap(each -> createPlanner(false).createRewind(0, 1, each, _ -> false).startPositions())
        .map(encoded -> SourcePosition.decodeStart(encoded, false).offset())
        .containsExactly(0L, 0L, 10L);
  }

  @Test
  void copiesAPartitionThatIsAddedAfterARewindFromItsStart() throws Exception {
    StartPlanner planner = createPlanner(true);
    SourceAssignment rewound = planner.createRewind(15_000, 1, List.of(COPIED, COPIED), _ -> false);
    var storedByEarlierRelease =
        new SourceAssignment("id", 15_000, rewound.startPositions(), IDENTITY);

    for (SourceAssignment previous : List.of(rewound, storedByEarlierRelease)) {
      SourceAssignment extended = planner.extendAssignment(previous, List.of(NONE, NONE, NONE));
      assertThat(extended.startPositions().getLast()).isZero();
      assertThat(extended.startTimeMs()).isZero();
    }
  }

  @Test
  void refusesAnotherTimeOnceARecordIsCopied() {
    assertThat(StartPlanner.chooseStartTime(1000, 1000L, List.of(COPIED))).isEqualTo(1000);
    assertThat(StartPlanner.chooseStartTime(1000, null, List.of(COPIED))).isEqualTo(1000);
    assertThatThrownBy(() -> StartPlanner.chooseStartTime(0, 2000L, List.of(SKIPPED, COPIED)))
        .hasMessageContainingAll("--start-time 1970-01-01T00:00:02Z", "the oldest record");
  }

  @Test
  void allowsOnlyALaterTimeAfterSkippedRecords() {
    List<SourcePosition> positions = List.of(SKIPPED, NONE);

    assertThat(StartPlanner.chooseStartTime(1000, 2000L, positions)).isEqualTo(2000);
    assertThatThrownBy(() -> StartPlanner.chooseStartTime(2000, 1000L, positions))
        .isInstanceOf(ConnectorException.class);
  }

  private static StartPlanner createPlanner(boolean allowsLoss) {
    return new StartPlanner(
        "id",
        IDENTITY,
        allowsLoss,
        NOW_MS,
        timestamp -> Collections.nCopies(3, findOffset(timestamp)));
  }

  private static long findOffset(long timestamp) {
    if (timestamp == ListOffsetsRequest.LATEST_TIMESTAMP) {
      return 20;
    }
    return timestamp > 19_000 ? -1 : Math.max(10, timestamp / 1000);
  }
}
