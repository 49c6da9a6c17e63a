package dev.ebb.cluster.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.codec.RevisionCodec;
import dev.ebb.api.compat.Revision;
import dev.ebb.cluster.Outcome;
import dev.ebb.cluster.catalog.Connector.State;
import dev.ebb.cluster.catalog.ConnectorDefinition.Settings;
import dev.ebb.cluster.io.VersionedCodec;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ConnectorTableTest {
  private static final String SECRET = "open-sesame";
  private static final long NOW_MS = Duration.ofDays(50).toMillis();
  private static final String GROUP_ID = SinkGroups.getGroupId("cluster", "topic", "target");
  private static final SourceAssignment ASSIGNMENT =
      new SourceAssignment("source-id", 0, List.of(5L), new TopicIdentity("cluster", null));

  private final Catalog catalog = new Catalog(Catalog.Snapshot.EMPTY);

  @Test
  void keepsCredentialsOutOfBackupsLogLinesAndStoppedConnectors() {
    ConnectorChange start =
        createStart("source", ConnectorDefinition.KAFKA_SOURCE, true, "owner", 1);
    applyChange("source", start);
    assertThat(encodeSnapshot(catalog.createSnapshot())).contains(SECRET);

    Catalog.Snapshot backup =
        ((CatalogAnswer.Content) catalog.answer(new CatalogQuery.ReadContent())).snapshot();
    applyChange("source", new ConnectorChange.Stop());

    assertThat(
            List.of(
                start.toString(), encodeSnapshot(backup), encodeSnapshot(catalog.createSnapshot())))
        .noneMatch(text -> text.contains(SECRET));
    assertThat(backup.connectors().getFirst().state()).isEqualTo(State.INTERRUPTED);
  }

  @Test
  void releasesOnlyTheConnectorOfTheSameAttachedCommand() {
    startSink(false, 1);
    startSink(false, 2);
    applyChange("sink", new ConnectorChange.Release(1));
    assertThat(getConnector().isRunning()).isTrue();

    applyChange("sink", new ConnectorChange.Release(2));
    assertThat(getConnector().state()).isEqualTo(State.RELEASED);

    startSink(true, 3);
    applyChange("sink", new ConnectorChange.Release(3));
    assertThat(getConnector().isRunning()).isTrue();
  }

  @Test
  void protectsAConnectorFromOtherUsersUntilItsRemoval() {
    startSink(false, 1);
    ConnectorChange start = createStart("sink", ConnectorDefinition.KAFKA_SINK, false, "other", 2);
    assertThat(applyChange("sink", start)).isFalse();

    applyChange("sink", new ConnectorChange.Stop());
    assertThat(applyChange("sink", start)).isFalse();

    applyChange("sink", new ConnectorChange.Remove());
    assertThat(applyChange("sink", start)).isTrue();
  }

  @Test
  void keepsTheRewindOfAStoppedSourceUntilItsNextPreparation() {
    startSource("source", 1);
    applyChange("source", new ConnectorChange.Stop());
    applyChange("source", new ConnectorChange.Rewind(2, 1000, false));
    startSource("source", 3);
    assertThat(getConnector().rewindTimeMs()).isEqualTo(1000);
    assertThat(getConnector().rewindId()).isEqualTo(2);

    assertThat(applyChange("source", new ConnectorChange.PrepareSource(1, ASSIGNMENT))).isFalse();
    applyChange("source", new ConnectorChange.PrepareSource(3, ASSIGNMENT));
    applyChange(
        "source",
        new ConnectorChange.PrepareSource(
            3,
            new SourceAssignment(
                "source-id", 0, List.of(9L, 7L), new TopicIdentity("cluster", "topic-id"))));

    assertThat(getConnector().rewindTimeMs()).isNull();
    assertThat(getConnector().assignment().startPositions()).containsExactly(5L, 7L);
    assertThat(getConnector().assignment().identity().topicId()).isEqualTo("topic-id");
  }

  @Test
  void keepsTheAssignmentOfARemovedSourceForItsNextStart() {
    startSource("source", 1);
    applyChange("source", new ConnectorChange.PrepareSource(1, ASSIGNMENT));
    applyChange("source", new ConnectorChange.Stop());
    applyChange("source", new ConnectorChange.Rewind(2, 1000, false));
    applyChange("source", new ConnectorChange.Remove());
    assertThat(applyChange("source", new ConnectorChange.Stop())).isFalse();

    startSource("source", 3);

    assertThat(getConnector().assignment()).isEqualTo(ASSIGNMENT);
    assertThat(getConnector().rewindTimeMs()).isNull();
  }

  @Test
  void takesTheSourceIdOfAnEarlierReleaseForTheTopicId() {
    var codec = new RevisionCodec<>(SourceAssignment.class, Revision.V5);

    assertThat(codec.fromByteArray(codec.toByteArray(ASSIGNMENT)).identity())
        .isEqualTo(new TopicIdentity(null, "source-id"));
  }

  @Test
  void preparesOnlyOneSourceOfAKafkaTopic() {
    startSource("first", 1);
    startSource("second", 2);

    assertThat(applyChange("first", new ConnectorChange.PrepareSource(1, ASSIGNMENT))).isTrue();
    assertThat(applyChange("second", new ConnectorChange.PrepareSource(2, ASSIGNMENT))).isFalse();
  }

  @Test
  void letsAnOutdatedWriterReleaseButNotAcquire() {
    startSink(true, 1);
    applyChange("sink", new ConnectorChange.PrepareSink(1, 0, List.of()));
    var held = new SinkCursor(0, "writer", false);
    var released = new SinkCursor(8, null, false);
    assertThat(swapCursor(SinkCursor.START, held)).isTrue();
    assertThat(swapCursor(SinkCursor.START, new SinkCursor(0, "rival", false))).isFalse();

    startSink(true, 2);

    assertThat(swapCursor(held, released)).isTrue();
    assertThat(swapCursor(released, new SinkCursor(8, "writer", false))).isFalse();
  }

  @Test
  void holdsBackRetentionWhileASinkChoosesItsFirstOffsets() {
    startSink(true, 1);
    assertThat(findUnreadOffset()).isZero();

    applyChange("sink", new ConnectorChange.Stop());
    assertThat(findUnreadOffset()).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void holdsBackRetentionAndKeepsTheGroupForAsLongAsTheSinkRuns() {
    startSink(true, 1);
    applyChange(
        "sink",
        new ConnectorChange.PrepareSink(1, 0, List.of(new CommittedOffset("topic", 0, 4, ""))));
    var query =
        new CatalogQuery.FindUnreadOffsets("topic", List.of(0), Duration.ofDays(100).toMillis());

    assertThat(catalog.answer(query)).isEqualTo(new CatalogAnswer.UnreadOffsets(List.of(4L)));
    assertThat(catalog.apply("cluster", new CatalogChange.DeleteGroup(GROUP_ID, 1)))
        .isEqualTo(Catalog.SINK_RUNS);
    assertThat(applyChange("sink", new ConnectorChange.Remove())).isFalse();

    applyChange("sink", new ConnectorChange.Stop());
    applyChange("sink", new ConnectorChange.Remove());

    assertThat(catalog.createSnapshot()).isEqualTo(Catalog.Snapshot.EMPTY);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsOnlyTheUnreleasedWritersOfADeletedGroup(boolean removesConnector) {
    stopSinkWithWriter();

    assertThat(
            catalog.apply(
                "cluster",
                removesConnector
                    ? new CatalogChange.ChangeConnector("sink", new ConnectorChange.Remove())
                    : new CatalogChange.DeleteGroup(GROUP_ID, 2)))
        .isEqualTo(new Outcome.Accepted());

    assertThat(SinkCursor.decodeAll(catalog.createSnapshot().groups().getFirst()))
        .isEqualTo(Map.of(0, new SinkCursor(SinkCursor.NO_OFFSET, "writer", false)));
    assertThat(findUnreadOffset()).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void releasesThePredecessorsRetentionWithARemovedSink() {
    String predecessorId = SinkGroups.getGroupId("original", "topic", "target");
    List<CommittedOffset> offsets = List.of(new CommittedOffset("topic", 0, 4, "4"));
    catalog.apply(
        "cluster", new CatalogChange.UpdateGroup(predecessorId, 0, 1, NOW_MS, null, offsets, null));
    startSink(true, 1);
    applyChange("sink", new ConnectorChange.Stop());
    assertThat(findUnreadOffset()).isEqualTo(4);

    applyChange("sink", new ConnectorChange.Remove());

    assertThat(findUnreadOffset()).isEqualTo(Long.MAX_VALUE);
    assertThat(catalog.createSnapshot().groups().getFirst().offsets()).isEqualTo(offsets);
  }

  private void stopSinkWithWriter() {
    startSink(true, 1);
    applyChange(
        "sink",
        new ConnectorChange.PrepareSink(
            1, NOW_MS, List.of(new CommittedOffset("topic", 1, 4, ""))));
    swapCursor(SinkCursor.START, new SinkCursor(3, "writer", false));
    applyChange("sink", new ConnectorChange.Stop());
  }

  private long findUnreadOffset() {
    var query = new CatalogQuery.FindUnreadOffsets("topic", List.of(0), NOW_MS);
    return ((CatalogAnswer.UnreadOffsets) catalog.answer(query)).offsets().getFirst();
  }

  private boolean swapCursor(SinkCursor expected, SinkCursor next) {
    return applyChange(
        "sink",
        new ConnectorChange.SwapSinkOffsets(
            1, NOW_MS, List.of(expected.encode("topic", 0)), List.of(next.encode("topic", 0))));
  }

  private void startSource(String name, long revision) {
    applyChange(name, createStart(name, ConnectorDefinition.KAFKA_SOURCE, true, "owner", revision));
  }

  private void startSink(boolean isDetached, long revision) {
    applyChange(
        "sink", createStart("sink", ConnectorDefinition.KAFKA_SINK, isDetached, "owner", revision));
  }

  private boolean applyChange(String name, ConnectorChange change) {
    return catalog.apply("cluster", new CatalogChange.ChangeConnector(name, change)).isAccepted();
  }

  private Connector getConnector() {
    return catalog.listConnectors().getFirst();
  }

  /** The command's id is the revision. */
  private static ConnectorChange createStart(
      String name, String type, boolean isDetached, String owner, long revision) {
    var definition =
        new ConnectorDefinition(
            name,
            type,
            "topic",
            "target",
            revision,
            isDetached,
            owner,
            new ConnectorDefinition.Options(false, false, null, List.of()),
            new Settings(Map.of("password", SECRET), Map.of(), List.of()));
    return new ConnectorChange.Start(definition, revision, /* isAdministrator= */ false);
  }

  private static String encodeSnapshot(Catalog.Snapshot snapshot) {
    return new String(
        new VersionedCodec<>("a catalog", 1, Catalog.Snapshot.class).toByteArray(snapshot),
        StandardCharsets.ISO_8859_1);
  }
}
