package dev.ebb.simulated;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.KeyType;
import dev.ebb.api.Message;
import dev.ebb.api.Pipeline;
import dev.ebb.api.Stream;
import dev.ebb.api.Table;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codecs;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.control.Counters;
import dev.ebb.cluster.io.Cancellable;
import dev.ebb.cluster.io.DiskFile;
import dev.ebb.coordinator.OperatorRequest;
import dev.ebb.runtime.eventtime.SourceReport;
import dev.ebb.simulated.cluster.ClusterConfig;
import dev.ebb.simulated.cluster.SimulatedCluster;
import dev.ebb.simulated.cluster.SimulatedNode;
import dev.ebb.simulation.Machine;
import dev.ebb.simulation.Simulation;
import dev.ebb.worker.topic.ProduceResult;
import dev.ebb.worker.topic.ProducerBatch;
import dev.ebb.worker.topic.SourceBatch;
import dev.ebb.worker.topic.TopicService;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A number adds the row of its absolute value, or removes it if it is negative. */
class TableLoadTest extends RestoreFixture {
  private static final int ROW_COUNT = 300;
  private static final long SOURCE_ID = Long.MIN_VALUE + 1;

  /** Makes a load take several blocks. */
  private static final String ROW_VALUE = "x".repeat(40_000);

  private long nextProducerId = 1000;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rowIsAcknowledgedOnlyOnceAllCopiesHaveIt(boolean hasOwnChain) {
    startCluster(createPipeline(true, hasOwnChain), 4);
    startConsumer();

    for (long first = 1; first < ROW_COUNT; first += 100) {
      produceNumbers("input", 0, LongStream.range(first, first + 100));
      produceNumbers("queries", 1, LongStream.range(first, first + 100));
    }

    assertResults(LongStream.rangeClosed(1, ROW_COUNT));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void addedLookUpFindsAllRowsAfterACrash(int workerIndex) {
    startCluster(createPipeline(false, false));
    produceNumbers("input", 0, LongStream.rangeClosed(1, ROW_COUNT));
    produceNumbers("input", 1, LongStream.of(-7));
    startConsumer();

    cluster.deployPipeline(_ -> createPipeline(true, false));
    cluster.waitForStatus("the readers run version 2", status -> status.pipeline().version() == 2);
    SimulatedNode victim = cluster.listNodes(SimulatedNode::isWorker).get(workerIndex);
    victim.stop(Machine::crash);
    victim.start();
    long sentCount = 0;
    for (; sentCount < 20 * ROW_COUNT; sentCount += ROW_COUNT) {
      produceNumbers("queries", 0, LongStream.rangeClosed(1, ROW_COUNT));
      cluster.getSimulation().runFor(Duration.ofMillis(200));
    }
    cluster.getSimulation().runFor(Duration.ofSeconds(20));

    List<Long> results = consumer.listReceived("results", Long.MIN_VALUE);
    assertThat(results).hasSize((int) sentCount);
    List<Long> lookups = results.stream().dropWhile(result -> result == 0).toList();
    assertThat(lookups)
        .isNotEmpty()
        .isEqualTo(
            LongStream.range(0, lookups.size())
                .map(index -> index % ROW_COUNT + 1)
                .map(key -> key == 7 ? -key : key)
                .boxed()
                .toList());
  }

  /** The store's outage keeps the load out of every checkpoint. */
  @Test
  void addedLookUpFindsAllRowsAfterAnAcceptedLoss() throws IOException {
    var config =
        new ClusterConfig(
            1,
            false,
            3,
            SHARD_COUNT,
            true,
            1 << 20,
            3,
            1,
            1,
            SHARD_COUNT,
            /* keepsStandbys= */ false,
            Duration.ofSeconds(10));
    cluster = new SimulatedCluster(new Simulation(1), config, createPipeline(false, false));
    produceNumbers("input", 0, LongStream.rangeClosed(1, 20));
    cluster.getSimulation().runFor(Duration.ofSeconds(30));
    cluster.deployPipeline(_ -> createPipeline(true, false));
    cluster.waitForStatus("the readers run version 2", status -> status.pipeline().version() == 2);
    cluster.getSimulation().getObjectStore().setAvailable(false);
    cluster.getSimulation().runFor(Duration.ofSeconds(10));

    for (SimulatedNode node : cluster.listNodes(SimulatedNode::isWorker)) {
      for (String name : node.getLogDisk().listFiles()) {
        try (DiskFile file = node.getLogDisk().open(name)) {
          file.write(ByteBuffer.allocate((int) file.getSize()), 0);
          file.sync();
        }
      }
    }
    var reader = new TaskId(1, 0);
    SimulatedNode victim =
        cluster.getNode(cluster.readMetadata().getOwnerships().getRecord(reader).owner().node());
    victim.stop(Machine::crash);
    victim.start();
    cluster.getSimulation().getObjectStore().setAvailable(true);
    cluster.getSimulation().runFor(Duration.ofSeconds(15));
    Pattern.compile("the log of ([-\\w]+)")
        .matcher(cluster.findStatus().orElseThrow().waits().toString())
        .results()
        .map(match -> match.group(1))
        .distinct()
        .forEach(log -> cluster.submit(new OperatorRequest.AcceptLoss(log)));
    cluster.waitForStatus("all tasks run", status -> status.isReady());
    startConsumer();
    var _ = sendUntilAcknowledged("queries", 0, createBatch(LongStream.rangeClosed(1, 20)));

    assertResults(LongStream.rangeClosed(1, 20));
  }

  @Test
  void reshardingKeepsRowsAndCounters() throws Exception {
    startCluster(createPipeline(false, false));
    produceNumbers("input", 0, LongStream.rangeClosed(1, 20));
    writeBackup();
    restoreCluster(3, Duration.ZERO);

    produceNumbers("input", 2, LongStream.rangeClosed(-10, -1));
    deployPipeline(() -> createPipeline(true, false));
    produceNumbers("queries", 2, LongStream.rangeClosed(1, 20));

    assertResults(LongStream.rangeClosed(1, 20).map(key -> key <= 10 ? -key : key));
    assertThat(
            cluster
                .getSimulation()
                .await(cluster.getLeader().getCoordinator().getOverview(/* includesKeys= */ false))
                .orElseThrow()
                .counters())
        .containsExactly(new Counters.Count("count", "updates", 30));
  }

  @Test
  void lookupsWaitForTheFirstCatchUpOfAConnector() {
    startCluster(createPipeline(true, false));
    startConsumer();
    sendSourceReport(/* sequence= */ 0, /* caughtUpTimeMs= */ 0);
    cluster.waitForStatus("the source is listed", status -> !status.sources().isEmpty());

    var _ = sendUntilAcknowledged("queries", 0, createBatch(LongStream.of(1)));
    cluster.getSimulation().runFor(Duration.ofSeconds(5));
    cluster.listNodes(_ -> true).forEach(node -> node.stop(Machine::crash));
    cluster.listNodes(_ -> true).forEach(SimulatedNode::start);
    cluster.getSimulation().runFor(Duration.ofSeconds(30));
    assertThat(cluster.findStatus().orElseThrow().waits())
        .anyMatch(wait -> wait.startsWith("lookups wait until table 'table'"));
    produceNumbers("input", 0, LongStream.of(1));
    sendSourceReport(/* sequence= */ 1, cluster.getLoop().getWallTimeMs());

    assertResults(LongStream.of(1));
  }

  @Test
  void lookupsWaitForTheBacklogOfAConnectorThatStartsAgain() {
    startCluster(createPipeline(true, false));
    startConsumer();
    sendSourceReport(/* sequence= */ 0, cluster.getLoop().getWallTimeMs());
    cluster.getSimulation().runFor(Duration.ofSeconds(3));

    sendSourceReport(/* sequence= */ 1, SourceReport.createRegistration(SOURCE_ID, "upstream", 0));
    assertThat(listOvertakingVerdicts("input")).containsOnly(true);
    assertThat(listOvertakingVerdicts("queries")).contains(false);
    cluster.waitUntil("lookups wait", () -> !listOvertakingVerdicts("input").contains(true));
    var _ = sendUntilAcknowledged("queries", 0, createBatch(LongStream.of(1)));
    cluster.getSimulation().runFor(Duration.ofSeconds(5));
    produceNumbers("input", 0, LongStream.of(1));
    sendSourceReport(/* sequence= */ 2, cluster.getLoop().getWallTimeMs());

    assertResults(LongStream.of(1));
  }

  private List<Boolean> listOvertakingVerdicts(String topicName) {
    var verdicts = new ArrayList<Boolean>();
    var topic = new TopicService.TopicDescriptor(topicName, true, 1);
    cluster
        .listNodes(SimulatedNode::isWorker)
        .forEach(node -> node.call(service -> verdicts.add(service.mayOvertakeLoad(topic, 1))));
    cluster.getSimulation().runFor(Duration.ofMillis(1));
    assertThat(verdicts).isNotEmpty();
    return verdicts;
  }

  private void sendSourceReport(int sequence, long caughtUpTimeMs) {
    sendSourceReport(
        sequence, new SourceReport(SOURCE_ID, "upstream", 0, caughtUpTimeMs, 0, 0, false));
  }

  private void sendSourceReport(int sequence, SourceReport report) {
    var batch =
        new ProducerBatch(
            SOURCE_ID, 0, sequence, 1, 0, new SourceBatch(report, Bytes.EMPTY).encode());
    cluster.getSimulation().await(sendUntilAcknowledged("input", 0, batch));
  }

  private void startConsumer() {
    consumer = new NumberClient(cluster);
    consumer.stopProducing();
  }

  private void assertResults(LongStream expectedResults) {
    List<Long> expected = expectedResults.boxed().toList();
    cluster.waitUntil(
        "all results arrive",
        () -> consumer.listReceived("results", Long.MIN_VALUE).size() >= expected.size());
    assertThat(consumer.listReceived("results", Long.MIN_VALUE)).isEqualTo(expected);
  }

  /** Returns at the instant of the acknowledgement. */
  private void produceNumbers(String topic, int partition, LongStream numbers) {
    cluster.getSimulation().await(sendUntilAcknowledged(topic, partition, createBatch(numbers)));
  }

  private ProducerBatch createBatch(LongStream numbers) {
    List<Message> messages = numbers.mapToObj(NumberClient::toMessage).toList();
    return new ProducerBatch(
        nextProducerId++,
        0,
        0,
        messages.size(),
        0,
        Bytes.wrap(SimulatedNode.BATCH_CODEC.toByteArray(messages)));
  }

  private CompletableFuture<Boolean> sendUntilAcknowledged(
      String topicName, int partition, ProducerBatch batch) {
    var topic = new TopicService.TopicDescriptor(topicName, true, partition + 1);
    var acknowledged = new CompletableFuture<Boolean>();
    Consumer<ProduceResult> callback =
        result -> {
          if (result instanceof ProduceResult.Acknowledged) {
            acknowledged.complete(true);
          }
        };
    Cancellable retries =
        cluster
            .getLoop()
            .schedulePeriodically(
                Duration.ofMillis(20),
                () ->
                    cluster
                        .listNodes(SimulatedNode::isWorker)
                        .forEach(
                            node ->
                                node.call(
                                    service ->
                                        service.produce(topic, partition, batch, callback))));
    return acknowledged.whenComplete((_, _) -> retries.cancel());
  }

  /** The result of a query is its key, negated for a miss, or 0 without a lookup. */
  private static Pipeline createPipeline(boolean hasLookUp, boolean hasOwnChain) {
    var pipeline = new Pipeline();
    Stream<Long> updates =
        readNumbers(pipeline)
            .flatMap(
                "count",
                (number, context) -> {
                  context.incrementCounter("updates", 1);
                  context.emit(number);
                },
                Codecs.LONG);
    Table<Map<Long, String>> table =
        (hasOwnChain ? updates.startNewChain().filter("pass", _ -> true) : updates)
            .keyBy(Math::abs, KeyType.LONG)
            .toTable("table", number -> number > 0 ? ROW_VALUE : null, Codecs.STRING);
    Stream<Long> queries =
        pipeline.readFrom("queries").map("parse-query", NumberClient::toNumber, Codecs.LONG);
    Stream<Long> results =
        hasLookUp
            ? queries.lookUp(
                "find",
                table,
                (key, rows, context) -> context.emit(rows.containsKey(key) ? key : -key),
                Codecs.LONG)
            : queries.map("skip", _ -> 0L, Codecs.LONG);
    results.sinkTo("results", NumberClient::toMessage);
    return pipeline;
  }
}
