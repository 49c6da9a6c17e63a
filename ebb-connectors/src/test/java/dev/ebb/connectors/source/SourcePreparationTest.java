package dev.ebb.connectors.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ebb.cluster.catalog.Connector;
import dev.ebb.cluster.catalog.Connector.State;
import dev.ebb.cluster.catalog.ConnectorDefinition;
import dev.ebb.cluster.catalog.SourceAssignment;
import dev.ebb.cluster.catalog.TopicIdentity;
import dev.ebb.connectors.source.SourcePosition.CopiedRecord;
import dev.ebb.gateway.rpc.SourceWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Prepares connectors, and copies the records of one Kafka partition as their copiers would. */
class SourcePreparationTest {
  private final MemoryStore store = new MemoryStore();
  private final List<Integer> copied = new ArrayList<>();

  @ParameterizedTest
  @CsvSource({
    "kafka, , kafka, id, first", // An upgrade of the brokers
    "kafka, , kafka, id, second",
    "kafka, id, kafka, , first", // Its rollback
    "kafka, id, kafka, , second",
    "kafka, id, restored, other, first", // A restore or a mirror with the same offsets
    "kafka, id, restored, other, second",
    "kafka, id, kafka, other, first"
  })
  void resumesOnATopicWithTheSameRecords(
      String clusterId,
      String topicId,
      String laterClusterId,
      String laterTopicId,
      String laterName)
      throws Exception {
    runSource("first", new Topic(clusterId, topicId, 1, 2), false);
    runSource(laterName, new Topic(laterClusterId, laterTopicId, 1, 2, 3), false);

    assertThat(copied).containsExactly(1, 2, 3);
    assertThat(store.awaitedSourceIds).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"kafka, id", "kafka, ", ", "})
  void resumesASourceThatOnlyTheTasksKnow(String clusterId, String topicId) throws Exception {
    if (clusterId == null) {
      // An earlier release has copied this topic without an id.
      store.positions.put(
          TopicIdentity.ZERO_TOPIC_ID, SourcePosition.NONE.advancePast(new CopiedRecord(0, 0, 1)));
      copied.add(1);
    } else {
      runSource("first", new Topic(clusterId, topicId, 1), false);
    }
    store.connectors.clear();
    runSource("first", new Topic("kafka", clusterId == null ? "id" : topicId, 1, 2), false);

    assertThat(copied).containsExactly(1, 2);
  }

  @ParameterizedTest
  @CsvSource({"first, STOPPED", "first, REMOVED", "second, STOPPED", "second, REMOVED"})
  void refusesOtherRecordsUnderAKnownNameAndThenSkipsNone(String name, State state)
      throws Exception {
    runSource("first", new Topic("kafka", "id", 1, 2), false);
    store.setState("first", state);
    var replacement = new Topic("other", "other", 2, 3, 4);

    assertThatThrownBy(() -> runSource(name, replacement, false))
        .hasMessageContainingAll("--allow-duplicates", "oldest record");
    runSource(name, replacement, true);
    runSource(name, replacement, true);
    runSource(name, replacement, false);

    assertThat(copied).containsExactly(1, 2, 2, 3, 4);
  }

  @ParameterizedTest
  @CsvSource({"first, STOPPED", "second, STOPPED"})
  void continuesARenumberedTopicAtItsGroupAndRetiresTheOldSource(String name, State state)
      throws Exception {
    runSource("first", new Topic("kafka", "id", 1, 2), false);
    store.setState("first", state);
    var restored = new Topic("restored", "other", 2, 1, 3);
    restored.groupOffsets = Map.of(0, 2L);

    assertThatThrownBy(() -> runSource(name, restored, false)).hasMessageContaining("group");
    runSource(name, restored, true);

    assertThat(copied).containsExactly(1, 2, 3);
    assertThat(store.awaitedSourceIds).containsExactly("other");
  }

  @Test
  void ignoresTheGroupOfATopicThatWasCreatedAgain() throws Exception {
    runSource("first", new Topic("kafka", "id", 1, 2), false);
    var recreated = new Topic("kafka", "other", 3, 4, 5);
    recreated.groupOffsets = Map.of(0, 2L);
    runSource("first", recreated, true);

    assertThat(copied).containsExactly(1, 2, 3, 4, 5);
  }

  @ParameterizedTest
  @CsvSource({"west-id, east-id", ", "})
  void mergesTheTopicsOfTwoClustersWhileBothConnectorsRun(String firstId, String secondId)
      throws Exception {
    runSource("west", new Topic("west", firstId, 1, 2), false);
    store.setState("west", State.PREPARED);
    runSource("east", new Topic("east", secondId, 3), false);
    runSource("west", new Topic("west", firstId, 1, 2, 4), false);

    assertThat(copied).containsExactly(1, 2, 3, 4);
    assertThat(store.awaitedSourceIds).hasSize(2);
  }

  @Test
  void refusesACopyOfATopicWhoseConnectorStillRuns() throws Exception {
    runSource("first", new Topic("kafka", "id", 1, 2), false);
    store.setState("first", State.PREPARED);
    var restored = new Topic("restored", "other", 2, 1);
    restored.groupOffsets = Map.of(0, 2L);

    assertThatThrownBy(() -> runSource("second", restored, false))
        .hasMessageContaining("--allow-duplicates");
  }

  @Test
  void refusesAReturnToTheReplacedTopic() throws Exception {
    runSource("first", new Topic("kafka", "id", 1), false);
    runSource("first", new Topic("mirror", "other", 7, 2), true);
    var original = new Topic("kafka", "id", 1, 2);

    assertThatThrownBy(() -> runSource("first", original, false))
        .hasMessageContaining("--allow-duplicates");
    runSource("first", original, true);

    assertThat(copied).containsExactly(1, 7, 2, 2);
    assertThat(store.awaitedSourceIds).containsExactly("id");
  }

  enum RewindEffect {
    MOVED,
    STAYED,
    SUPERSEDED
  }

  /** "ebb recover" returns to metadata in which the rewind is pending. */
  @ParameterizedTest
  @EnumSource
  void recoveredRewindMovesNoPartitionAgain(RewindEffect effect) throws Exception {
    runSource("first", new Topic("kafka", "id", 1, 2), false);
    var topic = new Topic("kafka", "id", 1, 2, 3, 4, 5);
    Connector pending = createRewind(effect == RewindEffect.STAYED ? 3 : 1, 7);
    runConnector(pending, topic);
    if (effect == RewindEffect.SUPERSEDED) {
      runConnector(createRewind(4, 8), topic);
    }
    copied.clear();

    runConnector(pending, topic);
    assertThat(copied).isEmpty();

    runConnector(createRewind(3, 9), topic);
    assertThat(copied).containsExactly(4, 5);
  }

  private Connector createRewind(long timeMs, long rewindId) {
    Connector stored = store.connectors.get("first");
    return new Connector(
        stored.definition(), 1, State.PREPARING, timeMs, stored.assignment(), rewindId);
  }

  private void runSource(String name, Topic topic, boolean allowsDuplicates) throws Exception {
    var definition =
        new ConnectorDefinition(
            name,
            ConnectorDefinition.KAFKA_SOURCE,
            "input",
            "in",
            1,
            true,
            null,
            new ConnectorDefinition.Options(false, allowsDuplicates, null, List.of()),
            ConnectorDefinition.Settings.NONE);
    Connector stored = store.connectors.get(name);
    runConnector(
        new Connector(
            definition, 1, State.PREPARING, null, stored == null ? null : stored.assignment(), 0),
        topic);
  }

  private void runConnector(Connector connector, Topic topic) throws Exception {
    SourceAssignment assignment =
        new SourcePreparation(connector, topic, store, 100).prepareAssignment();
    store.connectors.put(
        connector.getName(),
        new Connector(connector.definition(), 1, State.STOPPED, null, assignment, 0));
    SourcePosition position = store.readPositions(assignment.sourceId(), 1).getFirst();
    long start = assignment.startPositions().getFirst();
    if (position.encodeOffset() == 0 || position.encodeOffset() < start) {
      position = SourcePosition.decodeStart(start, false);
    }
    while (position.offset() < topic.values.size()) {
      CopiedRecord record = topic.getRecord(position.offset());
      copied.add(record.checksum());
      position = position.advancePast(record);
    }
    store.positions.put(assignment.sourceId(), position);
  }

  /** A record's checksum is its value, and its timestamp is its offset. */
  private static final class Topic implements UpstreamTopic {
    final List<Integer> values;
    Map<Integer, Long> groupOffsets = Map.of();
    private final TopicIdentity identity;

    Topic(String clusterId, String topicId, Integer... values) {
      identity = new TopicIdentity(clusterId, topicId);
      this.values = List.of(values);
    }

    CopiedRecord getRecord(long offset) {
      return new CopiedRecord(offset, 0, values.get((int) offset));
    }

    @Override
    public TopicIdentity getIdentity() {
      return identity;
    }

    @Override
    public int getPartitionCount() {
      return 1;
    }

    @Override
    public boolean hasRecords(Map<Integer, CopiedRecord> recordsByPartition) {
      return recordsByPartition.values().stream()
          .allMatch(each -> each.offset() < values.size() && getRecord(each.offset()).equals(each));
    }

    @Override
    public Map<Integer, Long> readGroupOffsets() {
      return groupOffsets;
    }

    @Override
    public List<Long> listOffsets(long timestamp) {
      return List.of(
          timestamp == ListOffsetsRequest.LATEST_TIMESTAMP
              ? values.size()
              : Math.max(0, timestamp));
    }
  }

  private static final class MemoryStore implements SourceStore {
    final Map<String, Connector> connectors = new HashMap<>();
    final Map<String, SourcePosition> positions = new HashMap<>();
    final Set<String> awaitedSourceIds = new HashSet<>();
    private final Map<Mark, Long> marks = new HashMap<>();

    void setState(String name, State state) {
      connectors.compute(
          name,
          (_, stored) ->
              new Connector(stored.definition(), 1, state, null, stored.assignment(), 0));
    }

    @Override
    public List<Connector> listConnectors() {
      return List.copyOf(connectors.values());
    }

    @Override
    public List<SourcePosition> readPositions(String sourceId, int partitionCount) {
      return List.of(positions.getOrDefault(sourceId, SourcePosition.NONE));
    }

    @Override
    public List<Long> readMarks(List<Mark> read) {
      return read.stream().map(mark -> marks.getOrDefault(mark, SourceWriter.NO_OFFSET)).toList();
    }

    @Override
    public void storeMarks(List<Mark> stored, long value) {
      stored.forEach(mark -> marks.put(mark, value));
    }

    @Override
    public void registerPartitions(String sourceId, int startIndex, int endIndex) {
      awaitedSourceIds.add(sourceId);
    }

    @Override
    public void retirePartitions(String sourceId, int partitionCount) {
      awaitedSourceIds.remove(sourceId);
    }
  }
}
