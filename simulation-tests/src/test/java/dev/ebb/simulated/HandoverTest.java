package dev.ebb.simulated;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.KeyType;
import dev.ebb.api.KeyedContext;
import dev.ebb.api.Message;
import dev.ebb.api.Pipeline;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.state.ValueState;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.control.ControlMessage;
import dev.ebb.cluster.control.Route;
import dev.ebb.cluster.metadata.Command;
import dev.ebb.coordinator.OperatorRequest;
import dev.ebb.log.RecoveryMessage;
import dev.ebb.simulated.cluster.ClusterConfig;
import dev.ebb.simulated.cluster.SimulatedCluster;
import dev.ebb.simulated.cluster.SimulatedNode;
import dev.ebb.simulation.Simulation;
import dev.ebb.simulation.Transmission;
import dev.ebb.worker.topic.ProduceResult;
import dev.ebb.worker.topic.ProducerBatch;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** After its commit, a handover waits for no I/O, and its target refuses no input. */
class HandoverTest {
  private static final TaskId SOURCE_TASK = new TaskId(0, 0);
  private static final ValueState.Descriptor<Long> COUNT =
      new ValueState.Descriptor<>("count", Codecs.LONG, 0L);

  /** Each of these numbers takes 2 ms on {@link #slowHost}. */
  private static final long FIRST_SLOW_NUMBER = 1L << 40;

  private final Simulation simulation = new Simulation(1);
  private final List<Transmission> transmissions = new ArrayList<>();
  private final List<Long> numbersOnOtherHosts = new ArrayList<>();
  private SimulatedCluster cluster;
  private NumberClient client;
  private SimulatedNode source;
  private SimulatedNode target;
  private String slowHost = "";

  @ParameterizedTest(name = "the tasks have inputs: {0}")
  @ValueSource(booleans = {false, true})
  void readsNoLog(boolean hasInputs) {
    startCluster(/* shardCount= */ 8);
    if (!hasInputs) {
      client.stopProducing();
    }

    drainSource();

    assertThat(transmissions)
        .noneMatch(
            sent -> sent.message() instanceof RecoveryMessage.Read read && read.tag() != null);
  }

  @Test
  void admitsABatchThatOvertakesTheRoute() {
    startCluster(/* shardCount= */ 1);
    var results = new ArrayList<ProduceResult>();
    cluster.submit(new OperatorRequest.Drain(source.getId(), false));
    waitForMessage(
        sent ->
            sent.message() instanceof ControlMessage.Submit(_, Command.TransferTask transfer)
                && transfer.task().equals(SOURCE_TASK));

    sendBatch(target, 1L << 30, /* recordCount= */ 1, /* keyBytes= */ 0, results::add);
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(results).singleElement().isInstanceOf(ProduceResult.Acknowledged.class);
  }

  @Test
  void admitsTheSlicesThatOvertakeTheRoute() {
    startCluster(/* shardCount= */ 8);
    simulation.delayLink(
        cluster.getLeader().getMachine(), target.getMachine(), Duration.ofMillis(20));

    drainSource();

    assertThat(transmissions)
        .noneMatch(
            sent ->
                hasType(sent, "Nack") && sent.sourceHost().equals(target.getMachine().getHost()));
  }

  @Test
  void freezesOnlyOnceTheTargetHasTheIndexesOfTheLatestCheckpoint() {
    startCluster(/* shardCount= */ 1);
    delayNextIndexes();

    drainSource();

    assertThat(getMaxPauseMs()).isLessThan(1_000);
  }

  /** The logs of four workers do not need the coordinator as a replica. */
  @Test
  void freezesNoTaskWhileTheLeaderIsSilent() {
    startCluster(/* shardCount= */ 1, /* workerCount= */ 4);
    delayNextIndexes();
    cluster.submit(new OperatorRequest.Drain(source.getId(), false));
    waitForMessage(sent -> hasType(sent, "Offer"));

    cluster.getLeader().getMachine().pause();
    simulation.runFor(Duration.ofSeconds(15));

    assertThat(transmissions).noneMatch(sent -> hasType(sent, "Handover"));
  }

  @Test
  void freezesNoTaskUntilTheTargetHasCommittedAnEntry() {
    startCluster(/* shardCount= */ 1);
    client.stopProducing();
    simulation.runFor(Duration.ofSeconds(1));
    cluster.submit(new OperatorRequest.Drain(source.getId(), false));
    waitForMessage(sent -> hasType(sent, "Offer"));
    transmissions.clear();

    waitForMessage(sent -> hasType(sent, "Ready"));

    assertThat(transmissions)
        .anyMatch(
            sent ->
                hasType(sent, "Appended")
                    && sent.targetHost().equals(target.getMachine().getHost()));
  }

  /** The last batch is large enough to prevent periodic cuts while it is queued. */
  @Test
  void finishesALongBlockInsteadOfReplayingTheEarlierOnes() {
    startCluster(/* shardCount= */ 1);
    client.stopProducing();
    slowHost = source.getMachine().getHost();
    for (int index = 0; index < 3; index++) {
      sendBatch(
          source,
          FIRST_SLOW_NUMBER + 1_000L * index,
          /* recordCount= */ 1_000,
          /* keyBytes= */ index == 2 ? 2_000 : 0,
          _ -> {});
      simulation.runFor(Duration.ofMillis(150));
    }
    simulation.runFor(Duration.ofSeconds(4));

    drainSource();

    assertThat(numbersOnOtherHosts).noneMatch(number -> number < FIRST_SLOW_NUMBER + 2_000);
    assertThat(client.listReceived("numbers", FIRST_SLOW_NUMBER)).hasSize(3_000);
  }

  private void startCluster(int shardCount) {
    startCluster(shardCount, /* workerCount= */ 2);
  }

  private void startCluster(int shardCount, int workerCount) {
    var pipeline = new Pipeline();
    pipeline
        .readFrom("input")
        .map("parse", NumberClient::toNumber, Codecs.LONG)
        .keyBy(number -> number % 64, KeyType.LONG)
        .<Long>process("first", this::countNumber, Codecs.LONG)
        .keyBy(number -> number % 61, KeyType.LONG)
        .filter("second", _ -> true)
        .sinkTo("numbers", NumberClient::toMessage);
    var config = new ClusterConfig(1, false, workerCount, shardCount, true, 1 << 20, 2, 1, 1);
    cluster = new SimulatedCluster(simulation, config, pipeline);
    cluster.scale(workerCount);
    client = new NumberClient(cluster);
    simulation.runFor(Duration.ofSeconds(25));
    cluster.waitForStatus(
        "all tasks have standbys",
        status -> status.tasks().withStandby() == status.tasks().total());
    source =
        cluster.getNode(
            requireNonNull(cluster.readMetadata().getOwnerships().getRecord(SOURCE_TASK).owner())
                .node());
    target = cluster.listNodes(node -> node.isWorker() && !node.equals(source)).getFirst();
    simulation.observeMessages(transmissions::add);
  }

  private void countNumber(long number, KeyedContext<Long, Long> context) {
    if (number >= FIRST_SLOW_NUMBER) {
      if (slowHost.equals(simulation.getRunningHost())) {
        cluster.blockRunningWorker(Duration.ofMillis(2));
      } else {
        numbersOnOtherHosts.add(number);
      }
    }
    ValueState<Long> count = context.getState(COUNT);
    count.set(count.get() + 1);
    context.emit(number);
  }

  /** Waits for a checkpoint, whose indexes neither the source nor the store then serves for 4 s. */
  private void delayNextIndexes() {
    waitForMessage(
        sent ->
            hasType(sent, "Uploaded") && sent.sourceHost().equals(source.getMachine().getHost()));
    source.getStateDisk().corruptFiles(1_000, /* probability= */ 1, simulation.getRandom());
    simulation.getObjectStore().setAvailable(false);
    cluster
        .getLoop()
        .schedule(Duration.ofSeconds(4), () -> simulation.getObjectStore().setAvailable(true));
  }

  private long getMaxPauseMs() {
    return cluster.findStatus().orElseThrow().migrations().maxPauseMs();
  }

  private void drainSource() {
    cluster.submit(new OperatorRequest.Drain(source.getId(), false));
    cluster.waitUntil(
        "the target has all tasks",
        () ->
            cluster.readMetadata().getOwnerships().listRoutes().stream()
                .map(Route::owner)
                .allMatch(owner -> owner.node().equals(target.getId())));
    simulation.runFor(Duration.ofSeconds(8));
  }

  private void waitForMessage(Predicate<Transmission> condition) {
    var matches = new ArrayList<Transmission>();
    simulation.observeMessages(
        sent -> {
          if (condition.test(sent)) {
            matches.add(sent);
          }
        });
    simulation.runUntil(() -> !matches.isEmpty(), Duration.ofMinutes(1));
  }

  private static void sendBatch(
      SimulatedNode node,
      long firstNumber,
      int recordCount,
      int keyBytes,
      Consumer<ProduceResult> callback) {
    Bytes key = Bytes.wrap(new byte[keyBytes]);
    List<Message> messages =
        LongStream.range(firstNumber, firstNumber + recordCount)
            .mapToObj(number -> new Message(key, NumberClient.toMessage(number).value()))
            .toList();
    var payload = Bytes.wrap(SimulatedNode.BATCH_CODEC.toByteArray(messages));
    var batch = new ProducerBatch(firstNumber, 0, 0, recordCount, 0, payload);
    node.call(service -> service.produce(service.getTopics().getFirst(), 0, batch, callback));
  }

  private static boolean hasType(Transmission sent, String simpleName) {
    return sent.message().getClass().getSimpleName().equals(simpleName);
  }
}
