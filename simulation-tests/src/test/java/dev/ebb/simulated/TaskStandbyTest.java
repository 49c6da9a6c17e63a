package dev.ebb.simulated;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.KeyType;
import dev.ebb.api.KeyedContext;
import dev.ebb.api.Message;
import dev.ebb.api.Pipeline;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.state.MapState;
import dev.ebb.api.state.ValueState;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.control.ControlMessage;
import dev.ebb.cluster.io.Cancellable;
import dev.ebb.cluster.metadata.Command;
import dev.ebb.coordinator.ClusterStatus;
import dev.ebb.coordinator.OperatorRequest;
import dev.ebb.simulated.cluster.ClusterConfig;
import dev.ebb.simulated.cluster.SimulatedCluster;
import dev.ebb.simulated.cluster.SimulatedNode;
import dev.ebb.simulation.Machine;
import dev.ebb.simulation.Simulation;
import dev.ebb.simulation.Transmission;
import dev.ebb.worker.topic.ProducerBatch;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a task's standby saves in a failover and in a migration. */
class TaskStandbyTest {
  private static final TaskId TASK = new TaskId(0, 0);
  private static final ValueState.Descriptor<Long> COUNT =
      new ValueState.Descriptor<>("count", Codecs.LONG, 0L);

  private static final MapState.Descriptor<Long, Bytes> PADDING =
      new MapState.Descriptor<>("padding", Codecs.LONG, Codecs.BYTES);
  private static final int PADDING_ENTRY_COUNT = 250;

  /** The numbers of one large batch start here. */
  private static final long FIRST_BATCH_NUMBER = 1L << 40;

  private record Call(long number, String host) {}

  private final Simulation simulation = new Simulation(Long.getLong("ebb.fuzzSeed", 1));
  private final List<Call> calls = new ArrayList<>();
  private SimulatedCluster cluster;
  private NumberClient client;
  private long batchCount;
  private String slowHost = "";
  private String paddingHost = "";

  @ParameterizedTest(name = "the owner leads the coordinators: {0}")
  @ValueSource(booleans = {false, true})
  void failsOverWhileTheObjectStoreIsDown(boolean isLeader) {
    startCluster(new ClusterConfig(3, isLeader, 3, 6, true, 1 << 20));
    simulation.getObjectStore().setAvailable(false);
    simulation.runFor(Duration.ofSeconds(12)); // A checkpoint is pending by then.

    SimulatedNode victim = isLeader ? cluster.getLeader() : getOwner();
    assertThat(listOwners()).contains(victim);
    victim.stop(Machine::crash);
    cluster.waitUntil("its tasks have other owners", () -> !listOwners().contains(victim));
    cluster.waitForStatus("all tasks run", ClusterStatus::isReady);

    verifyOutputs();
  }

  @Test
  void replaysOnlyTheBlocksAfterItsLastCut() {
    startCluster(new ClusterConfig(1, false, 3, 1, true, 1 << 20));
    simulation.getObjectStore().setAvailable(false);
    simulation.runFor(Duration.ofSeconds(20));
    simulation.getObjectStore().setAvailable(true);
    long firstNumber = client.getNextNumber();
    simulation.runFor(Duration.ofSeconds(2));
    calls.clear();

    getOwner().stop(Machine::crash);
    simulation.runFor(Duration.ofSeconds(5));

    assertThat(calls).isNotEmpty().allMatch(call -> call.number >= firstNumber);
    verifyOutputs();
  }

  @ParameterizedTest(name = "{0} calls of 2 ms per 200 ms")
  @CsvSource({"1, 5, 8", "40, 17, 23"})
  void cutsABusyTaskMoreOften(int recordCount, int minCutCount, int maxCutCount) {
    startCluster(new ClusterConfig(1, false, 2, 1, true, 1 << 20, 2, 1, 1));
    slowHost = getOwner().getMachine().getHost();
    var cutCount = new AtomicInteger();
    simulation.observeMessages(
        sent -> cutCount.addAndGet(isStandbyMessage(sent, "Confirm") ? 1 : 0));

    cluster.getLoop().schedulePeriodically(Duration.ofMillis(200), () -> sendBatch(recordCount));
    simulation.runFor(Duration.ofSeconds(20));

    assertThat(cutCount.get()).isBetween(minCutCount, maxCutCount);
  }

  @Test
  void postponesACutWhileTheWorkerIsBehind() {
    startCluster(new ClusterConfig(1, false, 2, 1, true, 1 << 20, 2, 1, 1));

    verifyPostponement(sent -> isStandbyMessage(sent, "Confirm"), Duration.ZERO);
  }

  @Test
  void postponesACheckpointWhileTheWorkerIsBehind() {
    startCluster(new ClusterConfig(1, false, 2, 1, true, 1 << 20, 2, 1, 1).withoutStandbys(), 2);

    verifyPostponement(
        sent -> sent.message() instanceof ControlMessage.Submit(_, Command.CommitCheckpoints _),
        Duration.ofMillis(3_400));
  }

  @Test
  void migratesWhileTheObjectStoreIsDown() {
    startCluster(new ClusterConfig(1, false, 2, 4, true, 1 << 20, 2, 1, 1));
    simulation.getObjectStore().setAvailable(false);
    simulation.runFor(Duration.ofSeconds(12));

    cluster.scale(1);
    cluster.waitUntil("one worker has all tasks", () -> listOwners().size() == 1);
    cluster.waitForStatus("all tasks run", ClusterStatus::isReady);

    verifyOutputs();
  }

  @Test
  void interruptsALongBlockToMigrate() {
    startCluster(new ClusterConfig(1, false, 2, 1, true, 1 << 20, 2, 1, 1));
    SimulatedNode source = getOwner();
    slowHost = source.getMachine().getHost();
    int recordCount = 5_000;
    sendBatch(recordCount);
    simulation.runFor(Duration.ofSeconds(1));

    cluster.submit(new OperatorRequest.Drain(source.getId(), false));
    cluster.waitUntil("the task has moved", () -> !getOwner().equals(source));

    assertThat(countBatchCalls(source)).isBetween(1L, recordCount / 2L);
    verifyOutputs();
    assertThat(client.listReceived("counts", 0).size()).isGreaterThan(recordCount);
  }

  /**
   * The task overwrites 25 MB in less time than a delta of that size takes, which is longer than a
   * pause may be. Each block writes more than the limit for a last delta.
   */
  @Test
  void throttlesATaskThatOutrunsItsDeltas() {
    startCluster(new ClusterConfig(1, false, 2, 1, true, 256 << 20, 2, 1, 1));
    SimulatedNode source = getOwner();
    SimulatedNode target =
        cluster.listNodes(node -> node.isWorker() && !node.equals(source)).getFirst();
    simulation.delayLink(target.getMachine(), source.getMachine(), Duration.ofMillis(100));
    paddingHost = source.getMachine().getHost();
    Cancellable batches =
        cluster.getLoop().schedulePeriodically(Duration.ofMillis(10), () -> sendBatch(3));
    simulation.runFor(Duration.ofSeconds(1));

    cluster.submit(new OperatorRequest.Drain(source.getId(), false));

    assertThat(cluster.tryWaitUntil(() -> getOwner().equals(target), Duration.ofSeconds(15)))
        .as("the task has moved")
        .isTrue();
    batches.cancel();
    verifyOutputs();
  }

  @Test
  void keepsTheSourceOfAMigrationAsTheStandbyWithoutASeed() {
    startCluster(new ClusterConfig(1, false, 2, 4, true, 1 << 20, 1, 1, 1), /* workerCount= */ 1);
    SimulatedNode source = getOwner();
    var openings = new ArrayList<String>();
    simulation.observeMessages(
        sent -> {
          if (isStandbyMessage(sent, "Open")
              && sent.targetHost().equals(source.getMachine().getHost())) {
            openings.add(sent.message().toString());
          }
        });

    cluster.scale(2);
    waitForStandbys();
    cluster.waitUntil("tasks have moved", () -> listOwners().size() == 2);
    simulation.runFor(Duration.ofSeconds(3));
    simulation.getObjectStore().setAvailable(false);
    listOwners().stream()
        .filter(owner -> !owner.equals(source))
        .forEach(owner -> owner.stop(Machine::crash));
    cluster.waitUntil("the tasks have returned", () -> listOwners().equals(List.of(source)));
    cluster.waitForStatus("all tasks run", ClusterStatus::isReady);

    assertThat(openings).isNotEmpty().allMatch(opening -> opening.contains("isResumed=true"));
    verifyOutputs();
  }

  @Test
  void movesStandbysToANewWorkerOnlyAfterItsTasksHaveSettled() {
    startCluster(new ClusterConfig(1, false, 3, 12, true, 1 << 20, 2, 1, 1), /* workerCount= */ 2);
    waitForStandbys();
    List<SimulatedNode> owners = listOwners();
    SimulatedNode newWorker =
        cluster.listNodes(node -> node.isWorker() && !owners.contains(node)).getFirst();
    var openingCount = new AtomicInteger();
    simulation.observeMessages(
        sent -> {
          if (isStandbyMessage(sent, "Open")
              && sent.targetHost().equals(newWorker.getMachine().getHost())) {
            openingCount.incrementAndGet();
          }
        });

    cluster.scale(3);
    cluster.waitUntil("a task has moved", () -> listOwners().contains(newWorker));
    simulation.runFor(Duration.ofSeconds(9));
    long taskCount =
        cluster.readMetadata().getOwnerships().listRoutes().stream()
            .filter(route -> route.owner().node().equals(newWorker.getId()))
            .count();

    assertThat(openingCount).hasValue((int) taskCount);
    cluster.waitUntil("it has standbys too", () -> openingCount.get() > taskCount);
  }

  @Test
  void replacesALostStandby() {
    startCluster(new ClusterConfig(1, false, 3, 1, true, 1 << 20));
    for (SimulatedNode node :
        cluster.listNodes(node -> node.isWorker() && !node.equals(getOwner()))) {
      node.stop(Machine::crash);
      node.start();
    }
    cluster.waitForStatus("the standby is lost", status -> status.tasks().withStandby() == 0);

    waitForStandbys();
  }

  @Test
  void runsUserCodeOnlyToWarmUpOnABlockOfTheOwner() {
    startCluster(new ClusterConfig(1, false, 2, 1, true, 1 << 20, 2, 1, 1));
    SimulatedNode owner = getOwner();
    SimulatedNode holder =
        cluster.listNodes(node -> node.isWorker() && !node.equals(owner)).getFirst();
    assertThat(calls).allMatch(call -> call.host.equals(owner.getMachine().getHost()));

    client.stopProducing();
    Cancellable batches =
        cluster.getLoop().schedulePeriodically(Duration.ofSeconds(1), () -> sendBatch(200));
    simulation.runFor(Duration.ofSeconds(20));
    long warmUpCallCount = countBatchCalls(holder);
    simulation.runFor(Duration.ofSeconds(20));
    batches.cancel();

    assertThat(countBatchCalls(holder)).isPositive().isEqualTo(warmUpCallCount);
    owner.stop(Machine::crash);
    verifyOutputs();
  }

  /** Saturates the owner from {@code delay} after one message, so that the next becomes due. */
  private void verifyPostponement(Predicate<Transmission> isPeriodicMessage, Duration delay) {
    slowHost = getOwner().getMachine().getHost();
    var messageCount = new AtomicInteger();
    simulation.observeMessages(
        sent -> messageCount.addAndGet(isPeriodicMessage.test(sent) ? 1 : 0));
    cluster.waitUntil("a message is sent", () -> messageCount.get() == 1);
    simulation.runFor(delay);

    cluster.getLoop().schedulePeriodically(Duration.ofMillis(100), () -> sendBatch(55));
    simulation.runFor(Duration.ofMillis(2_600));
    assertThat(messageCount).hasValue(1);

    simulation.runFor(Duration.ofSeconds(3));
    assertThat(messageCount).hasValueGreaterThan(1);
  }

  private void startCluster(ClusterConfig config) {
    startCluster(config, config.workerCount());
    waitForStandbys();
  }

  /** All numbers count up one key, so the outputs are consecutive. */
  private void startCluster(ClusterConfig config, int workerCount) {
    var pipeline = new Pipeline();
    pipeline
        .readFrom("input")
        .map("parse", NumberClient::toNumber, Codecs.LONG)
        .keyBy(_ -> 0L, KeyType.LONG)
        .<Long>process("count", this::countNumber, Codecs.LONG)
        .sinkTo("counts", NumberClient::toMessage);
    cluster = new SimulatedCluster(simulation, config, pipeline);
    cluster.scale(workerCount);
    client = new NumberClient(cluster);
    simulation.runFor(Duration.ofSeconds(25));
  }

  private void countNumber(long number, KeyedContext<Long, Long> context) {
    String host = requireNonNull(simulation.getRunningHost());
    calls.add(new Call(number, host));
    if (host.equals(slowHost) && number >= FIRST_BATCH_NUMBER) {
      cluster.blockRunningWorker(Duration.ofMillis(2));
    }
    ValueState<Long> count = context.getState(COUNT);
    count.set(count.get() + 1);
    if (host.equals(paddingHost)) {
      var padding = new byte[100 << 10];
      Arrays.fill(padding, count.get().byteValue());
      context.getState(PADDING).put(count.get() % PADDING_ENTRY_COUNT, Bytes.wrap(padding));
    }
    context.emit(count.get());
  }

  private void sendBatch(int recordCount) {
    List<Message> messages =
        LongStream.range(0, recordCount)
            .mapToObj(index -> NumberClient.toMessage(FIRST_BATCH_NUMBER + index))
            .toList();
    var payload = Bytes.wrap(SimulatedNode.BATCH_CODEC.toByteArray(messages));
    var batch = new ProducerBatch(FIRST_BATCH_NUMBER + ++batchCount, 0, 0, recordCount, 0, payload);
    getOwner().call(service -> service.produce(service.getTopics().getFirst(), 0, batch, _ -> {}));
  }

  private long countBatchCalls(SimulatedNode node) {
    return calls.stream()
        .filter(call -> call.number >= FIRST_BATCH_NUMBER)
        .filter(call -> call.host.equals(node.getMachine().getHost()))
        .count();
  }

  /** The counts must continue without a gap or a repeat, and cover every acknowledged number. */
  private void verifyOutputs() {
    int earlierCount = client.listReceived("counts", 0).size();
    client.resumeProducing();
    simulation.runFor(Duration.ofSeconds(8));
    client.stopProducing();
    simulation.runFor(Duration.ofSeconds(2));
    List<Long> counts = client.listReceived("counts", 0);
    assertThat(counts.size())
        .isGreaterThan(earlierCount)
        .isGreaterThanOrEqualTo(client.acknowledged.size());
    assertThat(counts).isEqualTo(LongStream.rangeClosed(1, counts.size()).boxed().toList());
  }

  private void waitForStandbys() {
    cluster.waitForStatus(
        "all tasks have standbys",
        status -> status.tasks().withStandby() == status.tasks().total());
  }

  private SimulatedNode getOwner() {
    return cluster.getNode(
        requireNonNull(cluster.readMetadata().getOwnerships().getRecord(TASK).owner()).node());
  }

  private List<SimulatedNode> listOwners() {
    return cluster.readMetadata().getOwnerships().listRoutes().stream()
        .map(route -> cluster.getNode(route.owner().node()))
        .distinct()
        .toList();
  }

  private static boolean isStandbyMessage(Transmission sent, String type) {
    return sent.message().getClass().getName().endsWith("StandbyMessage$" + type);
  }
}
