package dev.ebb.connectors.sink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ebb.api.sink.TransactionalSink.Position;
import dev.ebb.cluster.catalog.CatalogChange;
import dev.ebb.cluster.catalog.CommittedOffset;
import dev.ebb.cluster.catalog.Connector;
import dev.ebb.cluster.catalog.ConnectorDefinition;
import dev.ebb.cluster.catalog.SinkCursor;
import dev.ebb.cluster.catalog.SinkGroups;
import dev.ebb.cluster.system.NettyEventLoop;
import dev.ebb.connectors.sink.FakeTarget.Kind;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SinkPreparationTest {
  private static final long OLDEST_OFFSET = 3;
  private static final String ORIGINAL_GROUP =
      SinkGroups.getGroupId("original", FakeCoordinators.TOPIC, FakeCoordinators.TARGET);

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
    addGroup(
        SinkGroups.getGroupId(
            FakeTarget.CLUSTER_ID, FakeCoordinators.TOPIC, FakeCoordinators.TARGET),
        10,
        "@paused");
    target.positions.put(FakeTarget.CLUSTER_ID, new Position(Map.of(0, 15L), true));

    assertThat(prepareOffset(false, false)).isEqualTo(15);
    assertThat(target.fencedWriterIds).containsExactly("paused");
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
    restoreOriginal("99");

    assertThatThrownBy(() -> prepareOffset(false, false))
        .hasMessageContaining("--allow-duplicates");
  }

  @Test
  void skipsDeletedRecordsOnlyIfAllowed() throws Exception {
    restoreOriginal("100" + SinkGroups.LOSS_MARKER);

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
            loop::offload,
            () -> "writer",
            _ -> false);
    coordinators.changeConnector(
        new SinkPreparation(services, () -> List.of(OLDEST_OFFSET)).prepareSink());
    SinkCursor cursor = coordinators.readCursors().get(0);
    assertThat(cursor.writerId()).isNull();
    return cursor.offset();
  }
}
