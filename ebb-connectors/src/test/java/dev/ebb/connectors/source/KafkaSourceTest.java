package dev.ebb.connectors.source;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.Message;
import dev.ebb.api.codec.Bytes;
import dev.ebb.cluster.catalog.Connector;
import dev.ebb.cluster.catalog.ConnectorDefinition;
import dev.ebb.cluster.catalog.SourceAssignment;
import dev.ebb.cluster.catalog.TopicIdentity;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.connectors.source.FakeBroker.Log;
import dev.ebb.gateway.batch.BatchEncoder;
import dev.ebb.gateway.batch.PendingBatches;
import dev.ebb.simulation.Simulation;
import dev.ebb.worker.topic.InputSchedule;
import dev.ebb.worker.topic.TopicService.TopicDescriptor;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.MemoryRecordsBuilder;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Two Kafka partitions go to two tasks. Most tests use the first of each. */
class KafkaSourceTest {
  private static final TopicDescriptor INPUT = new TopicDescriptor("input", true, 2);
  private static final Duration TICK_INTERVAL = Duration.ofMillis(50);

  private final Simulation simulation = new Simulation(1);
  private final EventLoop loop = simulation.addMachine("worker").getLoop();
  private final FakeBroker broker = new FakeBroker();
  private final Log log = broker.logs.getFirst();
  private final List<FakeTask> tasks = List.of(new FakeTask(loop), new FakeTask(loop));
  private final FakeTask task = tasks.getFirst();
  private SourceAssignment assignment = createAssignment(0, 0L, 0L);
  private KafkaSource source;
  private Connector connector;

  @Test
  void passesCompressedBatchesOnAsOneInput() {
    ByteBuffer expected =
        ByteBuffer.allocate(1000)
            .put(log.appendBatch("a", "b").buffer())
            .put(log.appendBatch("c").buffer())
            .flip();
    restartSource(false);

    assertThat(task.values).containsExactly("a", "b", "c");
    assertThat(task.inputs.getFirst().records().toByteBuffer()).isEqualTo(expected);
    assertThat(task.inputs.getFirst().report().maxTimestampMs()).isEqualTo(2000);
  }

  @Test
  void copiesOnlyCommittedRecordsAndCommitsThePositionAfterTheMarkers() {
    log.appendTransaction(ControlRecordType.ABORT, "aborted");
    log.appendTransaction(ControlRecordType.COMMIT, "a", "b");
    restartSource(false);

    assertThat(task.values).containsExactly("a", "b");
    assertThat(source.takeProgress().lagRecords()).isZero();
    assertThat(broker.committedOffsets).isEqualTo(Map.of(0, 5L, 1, 0L));
  }

  @Test
  void copiesEachRecordOnceThroughRefusalsRestartsAndReconnections() {
    RandomGenerator random = simulation.getRandom();
    task.hasCapacity = () -> random.nextInt(4) > 0;
    var expected = new ArrayList<String>();
    restartSource(false);
    for (int step = 0; step < 500; step++) {
      String[] values =
          IntStream.range(0, random.nextInt(1, 5))
              .mapToObj(index -> (expected.size() + index) + "x".repeat(random.nextInt(50_000)))
              .toArray(String[]::new);
      log.appendBatch(values);
      Collections.addAll(expected, values);
      switch (random.nextInt(20)) {
        case 0 -> startSource(false);
        case 1 -> broker.connectionCount++;
        default -> simulation.runFor(Duration.ofMillis(random.nextInt(30)));
      }
    }
    simulation.runFor(Duration.ofSeconds(30));

    assertThat(task.values).hasSameSizeAs(expected);
    assertThat(task.values.equals(expected)).isTrue();
  }

  @Test
  void blockedTaskDelaysNoOtherPartitionAndShowsItsLag() {
    restartSource(false);
    task.hasCapacity = () -> false;
    for (int index = 0; index < 100; index++) {
      log.appendBatch("x".repeat(100_000));
      broker.logs.get(1).appendBatch("other");
      simulation.runFor(TICK_INTERVAL.multipliedBy(2));
      assertThat(tasks.get(1).values).hasSize(index + 1);
    }
    source.takeProgress();
    simulation.runFor(TICK_INTERVAL);

    assertThat(source.takeProgress().lagRecords()).isEqualTo(100);
  }

  @Test
  void confirmsOnlyTimesWhoseRecordsEarlierInputsHaveDelivered() {
    restartSource(false);
    broker.isDown = true;
    simulation.runFor(Duration.ofSeconds(1));
    long backlogTimeMs = loop.getWallTimeMs();
    IntStream.range(0, 50).forEach(_ -> log.appendBatch("x".repeat(100_000)));
    task.inputs.clear();
    simulation.runFor(Duration.ofSeconds(10));
    assertThat(task.inputs).isEmpty();
    assertThat(listProblems()).contains("RETRYING", "cannot reach");

    broker.isDown = false;
    simulation.runFor(Duration.ofSeconds(2));

    assertThat(task.inputs)
        .filteredOn(input -> input.records().length() > 0)
        .hasSizeGreaterThan(5)
        .allMatch(input -> input.report().caughtUpTimeMs() < backlogTimeMs);
    assertThat(task.getLastReport().caughtUpTimeMs()).isGreaterThan(backlogTimeMs + 10_000);
  }

  @Test
  void copiesAndConfirmsNothingUntilTheTasksKnowAnAddedPartition() {
    restartSource(false);
    broker.logs.add(new Log());
    log.appendBatch("newer than the partition");
    task.inputs.clear();
    simulation.runFor(Duration.ofSeconds(2));
    assertThat(task.inputs).isEmpty();
    assertThat(source.needsPreparation(connector)).isTrue();

    assignment = createAssignment(0, 0L, 0L, 0L);
    source.assignPartitions(
        createConnector(false), new TopicDescriptor("input", true, 3), Map.of(0, 1, 1, 1));
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(task.values).containsExactly("newer than the partition");
  }

  @Test
  void startsAtTheFirstRecordOfTheStartTimeAlsoAfterARestart() {
    assignment = createAssignment(3500, 0L, 0L);
    log.appendBatch("0", "1");
    restartSource(false);
    log.appendBatch("2", "3", "4");
    log.addBatch(
        MemoryRecords.withRecords(
            5,
            Compression.NONE,
            0,
            new SimpleRecord(0, "early timestamp".getBytes(StandardCharsets.UTF_8))));
    restartSource(false);

    assertThat(task.values).containsExactly("4", "early timestamp");
  }

  @Test
  void skipsEarlierRecordsAfterATransactionMarkerOfTheStartTime() {
    assignment = createAssignment(1000, 1L, 0L);
    log.appendTransaction(ControlRecordType.COMMIT, "0");
    log.addBatch(
        MemoryRecords.withRecords(
            2, Compression.NONE, 0, new SimpleRecord(0, "early".getBytes(StandardCharsets.UTF_8))));
    restartSource(false);
    log.appendBatch("3");
    restartSource(false);

    assertThat(task.values).containsExactly("3");
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "0, 2"})
  void detectsATruncationFromBeforeARestart(int newEpoch, long resumeOffset) {
    log.appendBatch("a");
    log.appendBatch("b", "c");
    restartSource(false);
    log.truncateTo(1);
    log.leaderEpoch = newEpoch;
    log.appendBatch("x", "y");
    log.appendBatch("z");

    restartSource(false);

    assertThat(listProblems()).contains("FAILED", "continues at offset " + resumeOffset);
    assertThat(task.values).containsExactly("a", "b", "c");
  }

  @Test
  void appliesARewindOnce() {
    log.appendBatch("a", "b", "c");
    restartSource(false);
    assignment = createAssignment(0, new SourcePosition(1, 1, null, false).encodeOffset(), 0L);
    restartSource(false);
    restartSource(false);

    assertThat(task.values).containsExactly("a", "b", "c", "b", "c");
  }

  /** The source has copied up to offset 3, and the logs differ from offset 1. */
  @ParameterizedTest
  @CsvSource({"0, 3", "0, 4", "1, 3", "1, 2"})
  void detectsATruncationBeforeTheOffsetOfARewind(int newEpoch, long rewindOffset)
      throws Exception {
    rewindAfterTruncation(newEpoch, rewindOffset);

    assertThat(listProblems()).contains("FAILED", "Kafka has truncated in-0");
    assertThat(task.values).containsExactly("a", "b", "c");
  }

  @ParameterizedTest
  @CsvSource({"0, 1, a b c x y z", "1, 1, a b c x y z", "1, 0, a b c a x y z"})
  void copiesTheNewLogAfterARewindToBeforeItsTruncation(
      int newEpoch, long rewindOffset, String expectedValues) throws Exception {
    rewindAfterTruncation(newEpoch, rewindOffset);

    assertThat(task.values).containsExactly(expectedValues.split(" "));
  }

  @Test
  void filtersNoRecordByTheTimeOfARewind() {
    assignment = createAssignment(9000, new SourcePosition(0, 1, null, false).encodeOffset(), 0L);
    log.appendBatch("backfill");
    broker.logs.getLast().appendBatch("added partition");
    restartSource(false);

    assertThat(task.values).containsExactly("backfill");
    assertThat(tasks.getLast().values).containsExactly("added partition");
  }

  /** The first batch is passed on whole, and the rewind divides it. */
  @Test
  void keepsTimestampsBefore1970AcrossRestarts() {
    List<Message> messages =
        Stream.of(-1000L, -2000L)
            .map(timeMs -> new Message(null, Bytes.encodeUtf8("birth"), List.of(), timeMs))
            .toList();
    Bytes batch = BatchEncoder.encodePayload(messages, 100);
    log.addBatch(MemoryRecords.readableRecords(batch.toByteBuffer().slice()));
    restartSource(false);
    restartSource(false);
    assertThat(source.takeProgress().problems()).isEmpty();

    assignment = createAssignment(0, new SourcePosition(1, 1, null, false).encodeOffset(), 0L);
    restartSource(false);
    restartSource(false);

    assertThat(source.takeProgress().problems()).isEmpty();
    assertThat(task.timestampsMs).containsExactly(-1000L, -2000L, -2000L);
  }

  @Test
  void failsAtDeletedRecordsUnlessLossIsAllowed() {
    log.appendBatch("copied");
    restartSource(false);
    source.stopCopying();
    log.appendBatch("deleted");
    log.appendBatch("retained");
    log.startOffset = 2;
    restartSource(false);
    assertThat(listProblems()).contains("FAILED", "in-0=1 were deleted", "--allow-loss");

    restartSource(true);

    assertThat(task.values).containsExactly("copied", "retained");
  }

  @Test
  void continuesIfOnlyCopiedRecordsAreDeleted() {
    log.appendBatch("copied");
    restartSource(false);
    log.startOffset = 1;
    log.appendBatch("next");
    restartSource(false);

    assertThat(task.values).containsExactly("copied", "next");
  }

  /** A restored broker repeats its epochs, so only the last record shows where the logs differ. */
  @ParameterizedTest
  @CsvSource({"1, 1, a b c x y z", "0, 2, a b c y z"})
  void failsAtATruncationUnlessLossIsAllowed(
      int newEpoch, long resumeOffset, String expectedValues) {
    log.appendBatch("a");
    log.appendBatch("b", "c");
    restartSource(false);
    log.truncateTo(1);
    log.leaderEpoch = newEpoch;
    broker.connectionCount += 1 - newEpoch;
    log.appendBatch("x", "y");
    log.appendBatch("z");
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(listProblems())
        .contains("FAILED", "truncated in-0 below offset 3", "continues at offset " + resumeOffset);

    restartSource(true);

    assertThat(task.values).containsExactly(expectedValues.split(" "));
  }

  @Test
  void copiesCompactedAndLegacyBatches() {
    MemoryRecordsBuilder compacted =
        MemoryRecords.builder(
            ByteBuffer.allocate(200), Compression.NONE, TimestampType.CREATE_TIME, 0);
    compacted.appendWithOffset(1, 0, null, "kept".getBytes(StandardCharsets.UTF_8));
    compacted.overrideLastOffset(4);
    log.addBatch(compacted.build());
    restartSource(false);
    log.addBatch(
        MemoryRecords.withRecords(
            RecordBatch.MAGIC_VALUE_V1,
            5,
            Compression.gzip().build(),
            new SimpleRecord(0, "legacy".getBytes(StandardCharsets.UTF_8))));
    restartSource(false);

    assertThat(task.values).containsExactly("kept", "legacy");
  }

  @Test
  void dividesABatchThatExpandsBeyondTheDecodersLimit() {
    log.appendBatch(Collections.nCopies(20, "x".repeat(1 << 20)).toArray(String[]::new));
    restartSource(false);

    assertThat(task.values).hasSize(20);
    assertThat(task.inputs).allMatch(input -> input.records().length() < 2 << 20);
  }

  @Test
  void copiesUpToARecordThatIsTooLarge() {
    log.appendBatch("a", "x".repeat(5 << 20), "b");
    log.appendBatch("x".repeat(5 << 20));
    restartSource(false);
    assertThat(task.values.size()).isOne();
    assertThat(listProblems()).contains("FAILED", "in-0=1 exceeds");

    restartSource(true);

    assertThat(task.values).containsExactly("a", "b");
  }

  @Test
  void reportsAPartitionWithoutALeaderUntilItHasOne() {
    restartSource(false);
    broker.leaderlessPartition = 0;
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(listProblems()).contains("RETRYING", "in-0 has no leader");

    broker.leaderlessPartition = -1;
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(source.takeProgress().problems()).isEmpty();
  }

  @Test
  void copiesNothingOfATopicThatWasCreatedAgain() {
    restartSource(false);
    broker.topicId = new Uuid(3, 4);
    log.appendBatch("of another topic");
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(task.values).isEmpty();
    assertThat(listProblems()).contains("FAILED", "created again");
  }

  /** An acknowledgement shows that a table's rows have reached all its copies. */
  @Test
  void reportsItsFirstCatchUpOnlyOnceTheRecordsAreAcknowledged() {
    log.appendBatch("row");
    task.answerDelay = Duration.ofSeconds(3);
    startSource(false);
    simulation.runUntil(() -> !task.values.isEmpty(), Duration.ofSeconds(10));
    simulation.runFor(Duration.ofMillis(2900));
    assertThat(task.inputs)
        .hasSizeGreaterThan(2)
        .allMatch(input -> input.report().caughtUpTimeMs() == 0);

    simulation.runFor(Duration.ofSeconds(1));
    assertThat(task.getLastReport().caughtUpTimeMs()).isPositive();
  }

  @Test
  void continuesWhenAnUpgradeGivesTheTopicAnId() {
    broker.topicId = Uuid.ZERO_UUID;
    assignment =
        new SourceAssignment("source", 0, List.of(0L, 0L), new TopicIdentity("cluster", null));
    log.appendBatch("before");
    restartSource(false);
    assertThat(source.needsPreparation(connector)).isFalse();

    broker.topicId = FakeBroker.TOPIC_ID;
    log.appendBatch("after");
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(task.values).containsExactly("before", "after");
    assertThat(source.needsPreparation(connector)).as("to store the id").isTrue();
  }

  @Test
  void continuesOnABrokerWithoutTopicIdsOnlyInTheSameCluster() {
    broker.topicId = Uuid.ZERO_UUID;
    log.appendBatch("a");
    restartSource(false);
    broker.clusterId = "other";
    log.appendBatch("of another cluster");
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(task.values).containsExactly("a");
    assertThat(listProblems()).contains("FAILED", "another id");
  }

  @Test
  void countsTheDeletedRecordsThatItSkips() {
    log.appendBatch("a");
    restartSource(false);
    source.stopCopying();
    log.appendBatch("deleted", "deleted");
    log.appendBatch("b");
    log.startOffset = 3;
    restartSource(true);

    assertThat(task.values).containsExactly("a", "b");
    assertThat(source.takeProgress().skippedRecords()).isEqualTo(2);
    assertThat(source.takeProgress().skippedRecords()).isZero();
  }

  private String listProblems() {
    return source.takeProgress().problems().toString();
  }

  private void rewindAfterTruncation(int newEpoch, long rewindOffset) throws Exception {
    log.appendBatch("a");
    log.appendBatch("b", "c");
    restartSource(false);
    log.truncateTo(1);
    log.leaderEpoch = newEpoch;
    log.appendBatch("x", "y");
    log.appendBatch("z");
    var planner =
        new StartPlanner(
            assignment.sourceId(),
            assignment.identity(),
            false,
            0,
            timeMs -> List.of(timeMs > 0 ? rewindOffset : 0, 0L));
    assignment =
        planner.createRewind(
            1, 1, List.of(new SourcePosition(3, 0, null, false), SourcePosition.NONE), _ -> false);
    restartSource(false);
  }

  private void restartSource(boolean allowsLoss) {
    startSource(allowsLoss);
    simulation.runFor(Duration.ofSeconds(2));
  }

  private void startSource(boolean allowsLoss) {
    if (source != null) {
      source.stopCopying();
    }
    connector = createConnector(allowsLoss);
    var schedule =
        new InputSchedule() {
          @Override
          public long getStragglerTimeoutNanos() {
            return 0;
          }

          @Override
          public void onUrgentRequest(Object connection) {}

          @Override
          public void whenInputIsDue(Runnable action) {
            loop.schedule(TICK_INTERVAL, action);
          }
        };
    var worker =
        new SourceServices(
            loop,
            schedule,
            (_, partition, batch, callback) -> tasks.get(partition).offerBatch(batch, callback),
            new PendingBatches(),
            broker,
            "group");
    source =
        new KafkaSource(
            worker,
            connector.definition(),
            _ -> {
              throw new UnsupportedOperationException();
            });
    source.assignPartitions(connector, INPUT, Map.of(0, 1, 1, 1));
  }

  private Connector createConnector(boolean allowsLoss) {
    var definition =
        new ConnectorDefinition(
            "source",
            ConnectorDefinition.KAFKA_SOURCE,
            INPUT.name(),
            FakeBroker.TOPIC,
            1,
            true,
            null,
            new ConnectorDefinition.Options(allowsLoss, false, null, List.of()),
            ConnectorDefinition.Settings.NONE);
    return new Connector(definition, 1, Connector.State.PREPARED, null, assignment, 0);
  }

  private static SourceAssignment createAssignment(long startTimeMs, Long... startPositions) {
    return new SourceAssignment(
        "source",
        startTimeMs,
        List.of(startPositions),
        new TopicIdentity("cluster", FakeBroker.TOPIC_ID.toString()));
  }
}
