package dev.ebb.simulated;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ebb.api.KeyType;
import dev.ebb.api.KeyedContext;
import dev.ebb.api.OutputTag;
import dev.ebb.api.Pipeline;
import dev.ebb.api.Windows;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.state.ValueState;
import dev.ebb.simulated.cluster.SimulatedNode;
import dev.ebb.simulation.Simulation;
import dev.ebb.worker.topic.FetchResult;
import dev.ebb.worker.topic.TopicService;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A restore with another shard count gives the results of one with the same count, 2. */
class ReshardingTimeTest extends RestoreFixture {
  private static final Duration TTL = Duration.ofSeconds(60);
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(30);
  private static final ValueState.Descriptor<Long> TOTAL =
      new ValueState.Descriptor<>("total", Codecs.LONG, 0L).withTtl(TTL);
  private static final OutputTag<Long> LATE = new OutputTag<>("late", Codecs.LONG);

  @ParameterizedTest(name = "{0} shards after {1} s")
  @CsvSource({"2, 0", "3, 0", "2, 100", "3, 100"})
  void recordInFlightGetsItsWholeTimeToLive(int shardCount, int backupAgeSeconds) throws Exception {
    var pipeline = new Pipeline();
    holdNumbers(pipeline)
        .keyBy(_ -> 0L, KeyType.LONG)
        .process("add", ReshardingTimeTest::addNumber, Codecs.LONG)
        .sinkTo("totals", NumberClient::toMessage);
    startCluster(pipeline);
    cluster.getSimulation().runFor(TTL.plusSeconds(5));
    sendNumbers(1, LongStream.of(100));
    writeBackup();

    restoreCluster(shardCount, Duration.ofSeconds(backupAgeSeconds));
    sendNumbers(0, LongStream.of(1));

    cluster.waitUntil("both totals arrive", () -> consumer.listReceived("totals", 0).size() == 2);
    assertThat(consumer.listReceived("totals", 0)).containsExactly(100L, 101L);
  }

  @ParameterizedTest(name = "{0} shards, next record after {1} s")
  @CsvSource({"2, 50, 101", "3, 50, 101", "2, 62, 1", "3, 62, 1"})
  void stateOfARecordInFlightExpiresOneTimeToLiveAfterTheRestore(
      int shardCount, int delaySeconds, long expectedTotal) throws Exception {
    var pipeline = new Pipeline();
    holdNumbers(pipeline)
        .keyBy(_ -> 0L, KeyType.LONG)
        .process("add", ReshardingTimeTest::addNumber, Codecs.LONG)
        .sinkTo("totals", NumberClient::toMessage);
    startCluster(pipeline);
    sendNumbers(1, LongStream.of(100));
    writeBackup();

    restoreCluster(shardCount, Duration.ofSeconds(30));
    cluster.getSimulation().runFor(Duration.ofSeconds(delaySeconds).minus(HOLD_TIME));
    sendNumbers(0, LongStream.of(1));
    cluster.getSimulation().runFor(HOLD_TIME.plusSeconds(5));

    assertThat(consumer.listReceived("totals", 0)).containsExactly(100L, expectedTotal);
  }

  @Test
  void namesTheStageOfARecordThatNeverReturns() throws Exception {
    var permits = new Semaphore(0);
    var pipeline = new Pipeline();
    holdNumbers(pipeline)
        .keyBy(number -> number, KeyType.LONG)
        .map(
            "block",
            number -> {
              permits.acquireUninterruptibly();
              return number;
            },
            Codecs.LONG)
        .sinkTo("numbers", NumberClient::toMessage);
    startCluster(pipeline);
    sendNumbers(0, LongStream.of(7));
    writeBackup();

    try {
      assertThatThrownBy(() -> restoreBackup(new Simulation(1), 3, Duration.ofSeconds(1)))
          .hasMessageContaining(
              "exceeded the --record-timeout of 1 s in stage 'block' with key '7'");
    } finally {
      permits.release();
    }
  }

  @ParameterizedTest(name = "{0} shards")
  @ValueSource(ints = {1, 2, 3, 4})
  void laggingPartitionCatchesUpWithoutLateRecords(int shardCount) throws Exception {
    long startMs = backUpLaggingPartition();

    restoreCluster(shardCount, Duration.ZERO);
    sendNumbers(1 % shardCount, listTimes(startMs, 15, 75));
    cluster.getSimulation().runFor(IDLE_TIMEOUT.plusSeconds(5));

    assertThat(consumer.listReceived("late", 0)).isEmpty();
    assertThat(consumer.listReceived("counts", 0))
        .containsExactly(20L, 20L, 20L, 20L, 20L, 20L, 20L);
  }

  @ParameterizedTest(name = "{0} shards")
  @ValueSource(ints = {1, 2, 3})
  void windowsCloseUpToTheLatestPartitionOnceAllAreIdle(int shardCount) throws Exception {
    backUpLaggingPartition();

    restoreCluster(shardCount, Duration.ZERO);
    cluster.getSimulation().runFor(IDLE_TIMEOUT.plusSeconds(5));

    assertThat(consumer.listReceived("counts", 0))
        .containsExactly(20L, 15L, 10L, 10L, 10L, 10L, 10L);
  }

  @Test
  void readerBeyondTheCutGetsEveryNewRecordOfEachRestore() throws Exception {
    var pipeline = new Pipeline();
    readNumbers(pipeline).sinkTo("numbers", NumberClient::toMessage);
    startCluster(pipeline);
    sendNumbers(0, LongStream.of(1, 2));
    writeBackup();
    sendNumbers(0, LongStream.of(3, 4));

    long offset = 4;
    for (int restoreCount = 0; restoreCount < 2; restoreCount++) {
      restoreCluster(SHARD_COUNT, Duration.ZERO);
      assertThat(
              readRecords(
                      (service, topic, callback) ->
                          service.findOffset(topic, 0, Long.MAX_VALUE, callback))
                  .endOffset())
          .isEqualTo(2);
      var restored = (FetchResult.Records) fetchFrom(0);
      assertThat(restored.baseOffset()).isZero();
      assertThat(restored.messages()).map(NumberClient::toNumber).containsExactly(1L, 2L);
      sendNumbers(0, LongStream.of(5, 6, 7));
      cluster.getSimulation().runFor(Duration.ofSeconds(1));
      var records = (FetchResult.Records) fetchFrom(offset);
      assertThat(records.messages()).map(NumberClient::toNumber).containsExactly(5L, 6L, 7L);
      offset = records.endOffset();
    }
  }

  @Test
  void offsetsFromBeforeEachChangeOfTheShardCountAreRefused() throws Exception {
    var pipeline = new Pipeline();
    readNumbers(pipeline).sinkTo("numbers", NumberClient::toMessage);
    startCluster(pipeline);
    sendNumbers(0, LongStream.of(1, 2));
    writeBackup();

    var oldOffsets = new ArrayList<>(List.of(1L, 2L, 4L));
    for (int restoreCount = 0; restoreCount < 2; restoreCount++) {
      restoreCluster(1, Duration.ZERO);
      sendNumbers(0, LongStream.of(3));
      cluster.getSimulation().runFor(Duration.ofSeconds(1));

      assertThat(oldOffsets).map(this::fetchFrom).containsOnly(new FetchResult.ForeignOffset());
      var records = (FetchResult.Records) fetchFrom(0);
      assertThat(records.messages()).map(NumberClient::toNumber).containsExactly(1L, 2L, 3L);
      assertThat(fetchFrom(records.baseOffset())).isEqualTo(records);
      assertThat(fetchFrom(records.endOffset() - 1000)).isEqualTo(records);
      oldOffsets.addAll(List.of(records.baseOffset(), records.endOffset()));
    }
  }

  private FetchResult fetchFrom(long offset) {
    return sendRead((service, topic, callback) -> service.fetch(topic, 0, offset, 1024, callback));
  }

  private interface ReadRequest {
    void sendTo(
        TopicService service, TopicService.TopicDescriptor topic, Consumer<FetchResult> callback);
  }

  private FetchResult.Records readRecords(ReadRequest request) {
    return (FetchResult.Records) sendRead(request);
  }

  private FetchResult sendRead(ReadRequest request) {
    var results = new ArrayList<FetchResult>();
    for (SimulatedNode node : cluster.listNodes(SimulatedNode::isWorker)) {
      node.call(service -> request.sendTo(service, service.getTopics().get(1), results::add));
    }
    cluster.getSimulation().runFor(Duration.ofSeconds(1));
    results.removeIf(FetchResult.NotLeader.class::isInstance);
    return results.getFirst();
  }

  @Test
  void laggingPartitionCatchesUpInAPartitionThatAlsoGetsCurrentRecords() throws Exception {
    long startMs = backUpLaggingPartition();
    restoreCluster(1, Duration.ZERO);
    sendNumbers(0, listTimes(startMs, 75, 76));
    cluster.getSimulation().runFor(Duration.ofSeconds(2));
    sendNumbers(0, listTimes(startMs, 15, 75));
    cluster.getSimulation().runFor(Duration.ofSeconds(5));
    assertThat(consumer.listReceived("late", 0)).isEmpty();

    cluster.getSimulation().runFor(IDLE_TIMEOUT);
    assertThat(consumer.listReceived("counts", 0))
        .containsExactly(20L, 20L, 20L, 20L, 20L, 20L, 20L);
  }

  /** Partition 0 has a record for each of 75 s, and partition 1 for 15 s. Returns their start. */
  private long backUpLaggingPartition() throws Exception {
    var pipeline = new Pipeline();
    var counts =
        readNumbers(pipeline)
            .trackEventTime("time", timeMs -> timeMs, Duration.ZERO, IDLE_TIMEOUT)
            .map("copy", timeMs -> timeMs, Codecs.LONG)
            .keyBy(_ -> 0L, KeyType.LONG)
            .window(Windows.tumbling(Duration.ofSeconds(10)), timeMs -> timeMs)
            .sendLateTo(LATE)
            .aggregate("count", _ -> 1L, Long::sum, Codecs.LONG);
    counts.sinkTo("counts", result -> NumberClient.toMessage(result.value()));
    counts.getSideOutput(LATE).sinkTo("late", NumberClient::toMessage);
    startCluster(pipeline);
    long startMs = (cluster.getLoop().getWallTimeMs() / 10_000 - 10) * 10_000;
    sendNumbers(0, listTimes(startMs, 0, 75));
    sendNumbers(1, listTimes(startMs, 0, 15));
    writeBackup();
    return startMs;
  }

  private static LongStream listTimes(long startMs, int startSecond, int endSecond) {
    return LongStream.range(startSecond, endSecond).map(second -> startMs + 1000 * second);
  }

  private static void addNumber(Long number, KeyedContext<Long, Long> context) {
    ValueState<Long> total = context.getState(TOTAL);
    total.set(total.get() + number);
    context.emit(total.get());
  }
}
