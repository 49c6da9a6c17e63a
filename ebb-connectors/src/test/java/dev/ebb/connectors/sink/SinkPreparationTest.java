package dev.ebb.connectors.sink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.ebb.api.sink.TransactionalSink.Position;
import dev.ebb.cluster.catalog.CatalogChange;
import dev.ebb.cluster.catalog.CommittedOffset;
import dev.ebb.cluster.catalog.Connector;
import dev.ebb.cluster.catalog.ConnectorDefinition;
import dev.ebb.cluster.catalog.SinkCursor;
import dev.ebb.cluster.catalog.SinkGroups;
import dev.ebb.cluster.control.ConnectorReport.Problem;
import dev.ebb.cluster.control.ConnectorReport.Severity;
import dev.ebb.cluster.system.NettyEventLoop;
import dev.ebb.connectors.common.ConnectorException;
import dev.ebb.connectors.sink.FakeTarget.Kind;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.errors.InvalidProducerEpochException;
import org.apache.kafka.common.errors.ProducerFencedException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SinkPreparationTest {
  private static final long OLDEST_OFFSET = 3;
  private static final String ORIGINAL_GROUP =
      SinkGroups.getGroupId("original", FakeCoordinators.TOPIC, FakeCoordinators.TARGET);
  private static final String OWN_GROUP =
      SinkGroups.getGroupId(FakeTarget.CLUSTER_ID, FakeCoordinators.TOPIC, FakeCoordinators.TARGET);

  private final NettyEventLoop loop = new NettyEventLoop("test", _ -> {});
  private final FakeTarget target = new FakeTarget();
  private final FakeCoordinators coordinators = new FakeCoordinators();
  private Kind kind = Kind.FENCING;

  @AfterEach
  void closeLoop() {
    loop.close();
  }

  @Test
  void startsAtTheOldestRecordAndStoresThat() throws Exception {
    assertThat(prepareOffset(false, false)).isEqualTo(OLDEST_OFFSET);
    assertThat(target.positions)
        .isEqualTo(Map.of(FakeTarget.CLUSTER_ID, new Position(Map.of(0, OLDEST_OFFSET), false)));
  }

  @Test
  void fencesTheLastWriterAndTrustsTheTargetOverTheGroup() throws Exception {
    addGroup(OWN_GROUP, 10, "@paused");
    target.positions.put(FakeTarget.CLUSTER_ID, new Position(Map.of(0, 15L), true));

    assertThat(prepareOffset(false, false)).isEqualTo(15);
    assertThat(target.fencedWriterIds).containsExactly("paused");
  }

  /** Partition 0 has moved, so both of its owners prepare the sink. */
  @Test
  void retriesAFirstStartThatAnotherPreparationHasFenced() {
    for (Exception fence :
        List.of(new ProducerFencedException("newer"), new InvalidProducerEpochException("old"))) {
      target.readFailure = new IOException(fence);
      Throwable failure = catchThrowable(() -> prepareOffset(false, false));

      assertThat(ConnectorException.toProblem(failure, Severity.FAILED).severity())
          .isEqualTo(Severity.RETRYING);
    }
  }

  @Test
  void resumesAfterASinkOfAnotherRestoreThatCopiedNothing() throws Exception {
    restoreOriginal("100");
    target.positions.put("discarded", new Position(Map.of(0, 60L, 1, 40L), false));

    assertThat(prepareOffset(false, false)).isEqualTo(5100);
  }

  @Test
  void repeatsOnlyWhatASinkOfAnotherRestoreHasCopied() throws Exception {
    restoreOriginal("100");
    target.positions.put("discarded", new Position(Map.of(0, 110L), true));

    assertThatThrownBy(() -> prepareOffset(false, false))
        .hasMessageContaining("--allow-duplicates");
    assertThat(prepareOffset(true, false)).isEqualTo(5100);
  }

  @Test
  void refusesToRepeatWhatWasCopiedAfterTheBackup() {
    restoreOriginal("99 0=99");

    assertThatThrownBy(() -> prepareOffset(false, false))
        .hasMessageContaining("--allow-duplicates");
  }

  @Test
  void skipsDeletedRecordsOnlyIfAllowed() throws Exception {
    restoreOriginal("100 lost");

    assertThatThrownBy(() -> prepareOffset(true, false)).hasMessageContaining("--allow-loss");
    assertThat(prepareOffset(false, true)).isEqualTo(5100);
  }

  @ParameterizedTest
  @CsvSource({"100, 5100", "130, 5130"})
  void resumesOnEitherSideOfAnEarlierReleasesLastTransaction(
      long offsetInTarget, long expectedOffset) throws Exception {
    restoreOriginal("100");
    addGroup(
        SinkGroups.getPendingGroupId(ORIGINAL_GROUP),
        5130,
        SinkGroups.identifyPendingOffsets(Map.of(0, 130L)));
    target.positions.put("original", new Position(Map.of(0, offsetInTarget, 1, 0L), true));

    assertThat(prepareOffset(false, false)).isEqualTo(expectedOffset);
  }

  @Test
  void needsPermissionOnceAfterARestoreIfTheTargetStoresNoOffsets() throws Exception {
    kind = Kind.NONE;
    restoreOriginal("100");

    assertThatThrownBy(() -> prepareOffset(false, false))
        .hasMessageContaining("--allow-duplicates");
    assertThat(prepareOffset(true, false)).isEqualTo(5100);
    assertThat(prepareOffset(false, false)).isEqualTo(5100);
  }

  @ParameterizedTest
  @CsvSource({"FENCING, true", "FENCING, false", "COMPARING, true", "COMPARING, false"})
  void needsPermissionIfTheTargetHasLostOffsets(Kind sinkKind, boolean isRestored)
      throws Exception {
    kind = sinkKind;
    addGroup(isRestored ? ORIGINAL_GROUP : OWN_GROUP, 10, "10");

    assertThatThrownBy(() -> prepareOffset(false, true)).hasMessageContaining("--allow-duplicates");
    assertThat(target.positions).isEmpty();
    assertThat(prepareOffset(true, false)).isEqualTo(OLDEST_OFFSET);
  }

  @Test
  void needsPermissionIfTheTargetHasLostOnePartitionsOffset() {
    kind = Kind.COMPARING;
    addGroup(OWN_GROUP, 10, "");
    target.positions.put(FakeTarget.CLUSTER_ID, new Position(Map.of(1, 15L), true));

    assertThatThrownBy(() -> prepareOffset(false, false))
        .hasMessageContainingAll("offset 10 of partition 0", "--allow-duplicates");
  }

  @ParameterizedTest
  @CsvSource({"FENCING, true", "FENCING, false", "COMPARING, true", "COMPARING, false"})
  void resumesAtALowerOffsetOfTheTarget(Kind sinkKind, boolean isRestored) throws Exception {
    kind = sinkKind;
    addGroup(isRestored ? ORIGINAL_GROUP : OWN_GROUP, 10, "10");
    target.positions.put(
        isRestored ? "original" : FakeTarget.CLUSTER_ID, new Position(Map.of(0, 7L), true));
    boolean mayRepeat = kind == Kind.FENCING;

    if (mayRepeat) {
      assertThatThrownBy(() -> prepareOffset(false, false))
          .hasMessageContaining("--allow-duplicates");
    }
    assertThat(prepareOffset(mayRepeat, false)).isEqualTo(7);
  }

  @Test
  void comparesARestoredTargetByPartition() throws Exception {
    kind = Kind.COMPARING;
    addGroup(ORIGINAL_GROUP, 10, "10");
    target.positions.put("original", new Position(Map.of(0, 7L, 1, 3L), true));

    assertThatThrownBy(() -> prepareOffset(false, false))
        .hasMessageContaining("--allow-duplicates");
    assertThat(prepareOffset(true, false)).isEqualTo(7);
  }

  @Test
  void startsAtTheOldestRecordIfTheTargetIsBehindRenumberedOffsets() throws Exception {
    restoreOriginal("101");

    assertThatThrownBy(() -> prepareOffset(false, false))
        .hasMessageContaining("--allow-duplicates");
    assertThat(prepareOffset(true, false)).isEqualTo(OLDEST_OFFSET);
  }

  @ParameterizedTest
  @CsvSource({"100 0=60 1=40, 59, 41", "100 0=60 1=40, 59, 90", "100, 59, 90"})
  void startsAtTheOldestRecordIfOneRenumberedPartitionMayBeBehind(
      String metadata, long firstOffset, long secondOffset) throws Exception {
    addGroup(ORIGINAL_GROUP, 5100, metadata);
    target.positions.put("original", new Position(Map.of(0, firstOffset, 1, secondOffset), true));

    assertThatThrownBy(() -> prepareOffset(false, false))
        .hasMessageContaining("--allow-duplicates");
    assertThat(prepareOffset(true, false)).isEqualTo(OLDEST_OFFSET);
  }

  @ParameterizedTest
  @CsvSource({"40, false", "90, true"})
  void resumesAtRenumberedOffsetsIfNoPartitionIsBehind(long secondOffset, boolean allowsDuplicates)
      throws Exception {
    addGroup(ORIGINAL_GROUP, 5100, "100 0=60 1=40");
    target.positions.put("original", new Position(Map.of(0, 60L, 1, secondOffset), true));

    assertThat(prepareOffset(allowsDuplicates, false)).isEqualTo(5100);
  }

  @ParameterizedTest
  @CsvSource({"FENCING, 15, 1", "NONE, 3, 0"})
  void fencesTheWriterOfARemovedSink(Kind sinkKind, long expectedOffset, int fencedCount)
      throws Exception {
    kind = sinkKind;
    addGroup(OWN_GROUP, SinkCursor.NO_OFFSET, "@cut-off");
    target.positions.put(FakeTarget.CLUSTER_ID, new Position(Map.of(0, 15L), true));

    assertThat(prepareOffset(false, false)).isEqualTo(expectedOffset);
    assertThat(target.fencedWriterIds).hasSize(fencedCount);
  }

  @Test
  void leavesAPartitionWithAWriterThatNoFenceStops() throws Exception {
    kind = Kind.NONE;
    addGroup(OWN_GROUP, 10, "@slow");

    assertThat(prepareCursor(false, false)).isEqualTo(new SinkCursor(10, "slow", false));
  }

  @ParameterizedTest
  @CsvSource({"true, true, RETRYING", "true, false, FAILED", "false, true, FAILED"})
  void retriesOnlyAnOutageOfASinkThatHasRun(boolean hasRun, boolean isOutage, Severity expected) {
    if (hasRun) {
      addGroup(OWN_GROUP, 10, "");
    }
    target.readFailure =
        new IOException("cannot read", new SQLException("failed", isOutage ? "08001" : "28P01"));

    Throwable failure = catchThrowable(() -> prepareOffset(false, false));

    assertThat(ConnectorException.toProblem(failure, Severity.FAILED))
        .isEqualTo(new Problem(expected, "cannot read: failed"));
  }

  /** The original's offset 100 has become 5100. */
  private void restoreOriginal(String metadata) {
    addGroup(ORIGINAL_GROUP, 5100, metadata);
    target.positions.put("original", new Position(Map.of(0, 100L), true));
  }

  private void addGroup(String groupId, long offset, String metadata) {
    List<CommittedOffset> offsets =
        List.of(new CommittedOffset(FakeCoordinators.TOPIC, 0, offset, metadata));
    coordinators.catalog.apply(
        FakeTarget.CLUSTER_ID,
        new CatalogChange.UpdateGroup(groupId, 0, 1, 0, null, offsets, null));
  }

  private long prepareOffset(boolean allowsDuplicates, boolean allowsLoss) throws Exception {
    SinkCursor cursor = prepareCursor(allowsDuplicates, allowsLoss);
    assertThat(cursor.writerId()).isNull();
    return cursor.offset();
  }

  private SinkCursor prepareCursor(boolean allowsDuplicates, boolean allowsLoss) throws Exception {
    Connector connector =
        coordinators.startSink(
            new ConnectorDefinition.Options(allowsLoss, allowsDuplicates, null, List.of()));
    var services =
        new SinkServices(
            loop,
            new FakeOutputs().createReader(loop),
            coordinators.createClient(Runnable::run),
            FakeTarget.CLUSTER_ID,
            connector,
            target.createSink(kind),
            /* policy= */ null,
            loop::offload,
            () -> "writer",
            _ -> false,
            () -> 1);
    coordinators.changeConnector(
        new SinkPreparation(services, () -> List.of(OLDEST_OFFSET)).prepareSink());
    return coordinators.readCursors().get(0);
  }
}
