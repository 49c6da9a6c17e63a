package dev.ebb.simulated;

import dev.ebb.api.KeyType;
import dev.ebb.api.KeyedContext;
import dev.ebb.api.Message;
import dev.ebb.api.Pipeline;
import dev.ebb.api.Stream;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.state.ValueState;
import dev.ebb.backup.Restore;
import dev.ebb.backup.Transfers;
import dev.ebb.simulated.cluster.ClusterConfig;
import dev.ebb.simulated.cluster.SimulatedBackups;
import dev.ebb.simulated.cluster.SimulatedCluster;
import dev.ebb.simulated.cluster.SimulatedNode;
import dev.ebb.simulation.SimulatedObjectStore;
import dev.ebb.simulation.Simulation;
import dev.ebb.worker.topic.FetchResult;
import dev.ebb.worker.topic.ProduceResult;
import dev.ebb.worker.topic.ProducerBatch;
import dev.ebb.worker.topic.SourcePayload;
import dev.ebb.worker.topic.TopicService.TopicDescriptor;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;

/** Backs up and restores a simulated cluster whose pipeline processes numbers. */
abstract class RestoreFixture {
  static final int SHARD_COUNT = 2;
  static final Duration HOLD_TIME = Duration.ofSeconds(20);

  final SimulatedObjectStore backup = new Simulation(0).getObjectStore();
  @TempDir Path directory;
  SimulatedCluster cluster;
  NumberClient consumer;
  boolean isLossAllowed;
  private int backupShardCount;
  private long producerId;
  private int restoreCount;

  static Stream<Long> readNumbers(Pipeline pipeline) {
    return pipeline.readFrom("input").map("parse", NumberClient::toNumber, Codecs.LONG);
  }

  /** Returns a pipeline that writes how often each key has occurred, to the topic "counts". */
  static <K> Pipeline createCountingPipeline(Function<Long, K> selector, KeyType<K> keyType) {
    var count = new ValueState.Descriptor<>("count", Codecs.LONG, 0L);
    var pipeline = new Pipeline();
    readNumbers(pipeline)
        .keyBy(selector, keyType)
        .process(
            "count",
            (Long _, KeyedContext<K, Long> context) -> {
              context.getState(count).set(context.getState(count).get() + 1);
              context.emit(context.getState(count).get());
            },
            Codecs.LONG)
        .sinkTo("counts", NumberClient::toMessage);
    return pipeline;
  }

  /** Keeps each number in flight for longer than a backup takes. */
  static Stream<Long> holdNumbers(Pipeline pipeline) {
    return readNumbers(pipeline).combine("hold", number -> number, Long::sum, HOLD_TIME);
  }

  void startCluster(Pipeline pipeline) {
    startCluster(pipeline, SHARD_COUNT);
  }

  void startCluster(Pipeline pipeline, int shardCount) {
    backupShardCount = shardCount;
    cluster =
        new SimulatedCluster(
            new Simulation(1), new ClusterConfig(1, false, 3, shardCount, true, 1 << 20), pipeline);
  }

  void deployPipeline(Supplier<Pipeline> definition) {
    int version = cluster.findStatus().orElseThrow().pipeline().version() + 1;
    cluster.deployPipeline(_ -> definition.get(), /* mayChangeKeys= */ true);
    cluster.waitForStatus(
        "the version is current", status -> status.pipeline().version() == version);
    cluster.waitForDeploy();
  }

  void writeBackup() throws Exception {
    SimulatedBackups.writeBackup(cluster, backup, new Transfers(Runnable::run, directory));
  }

  void restoreCluster(int shardCount, Duration backupAge) throws IOException {
    var simulation = new Simulation(2);
    simulation.runFor(cluster.getSimulation().getElapsedTime().plus(backupAge));
    restoreBackup(simulation, shardCount, Duration.ofMinutes(1));
    startRestoredCluster(simulation);
  }

  void startRestoredCluster(Simulation simulation) throws IOException {
    cluster = SimulatedBackups.startCluster(simulation, cluster);
    consumer = new NumberClient(cluster);
    consumer.stopProducing();
    simulation.runFor(Duration.ofSeconds(3));
  }

  void restoreBackup(Simulation simulation, int shardCount, Duration recordTimeout)
      throws IOException {
    restoreBackup(simulation, shardCount, recordTimeout, Runnable::run);
  }

  void restoreBackup(
      Simulation simulation, int shardCount, Duration recordTimeout, Executor transferExecutor)
      throws IOException {
    var restore =
        new Restore(
            backup, simulation.getObjectStore(), new Transfers(transferExecutor, directory));
    if (isLossAllowed) {
      restore.allowLoss();
    }
    long nowMs = simulation.addMachine("restore-" + ++restoreCount).getLoop().getWallTimeMs();
    if (shardCount == backupShardCount) {
      restore.copyTasks(nowMs);
    } else {
      SimulatedBackups.reshardTasks(
          restore, cluster, shardCount, new Restore.Timing(nowMs, recordTimeout));
    }
  }

  void sendNumbers(int partition, LongStream numbers) {
    List<Message> messages = numbers.mapToObj(NumberClient::toMessage).toList();
    var payload = Bytes.wrap(SimulatedNode.BATCH_CODEC.toByteArray(messages));
    sendBatch(
        List::getFirst,
        partition,
        new ProducerBatch(++producerId, 0, 0, messages.size(), 0, payload));
  }

  /** Sends an operator's {@code command} to a partition of the dead-letter topic. */
  void sendCommand(int partition, SourcePayload command) {
    sendBatch(
        List::getLast,
        partition,
        new ProducerBatch(Long.MIN_VALUE + ++producerId, 0, 0, 1, 0, command.encode()));
  }

  List<Message> readDeadLetters(int partition) {
    var answers = new ArrayList<List<Message>>();
    Consumer<FetchResult> callback =
        result -> {
          if (result instanceof FetchResult.Records records) {
            answers.add(records.messages());
          }
        };
    cluster.waitUntil(
        "the dead letters are fetched",
        () -> {
          for (SimulatedNode node : cluster.listNodes(SimulatedNode::isWorker)) {
            node.call(
                service ->
                    service.fetch(service.getTopics().getLast(), partition, 0, 1 << 30, callback));
          }
          return !answers.isEmpty();
        });
    return answers.getFirst();
  }

  private void sendBatch(
      Function<List<TopicDescriptor>, TopicDescriptor> topicSelector,
      int partition,
      ProducerBatch batch) {
    var results = new ArrayList<ProduceResult>();
    cluster.waitUntil(
        "the batch is acknowledged",
        () -> {
          for (SimulatedNode node : cluster.listNodes(SimulatedNode::isWorker)) {
            node.call(
                service ->
                    service.produce(
                        topicSelector.apply(service.getTopics()), partition, batch, results::add));
          }
          return results.stream().anyMatch(ProduceResult.Acknowledged.class::isInstance);
        });
  }
}
