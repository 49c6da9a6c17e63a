package dev.ebb.simulated;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.KeyType;
import dev.ebb.api.Message;
import dev.ebb.api.OutputTag;
import dev.ebb.api.Pipeline;
import dev.ebb.api.Stream;
import dev.ebb.api.Windows;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codecs;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.control.Route;
import dev.ebb.cluster.io.DiskFile;
import dev.ebb.coordinator.ClusterStatus;
import dev.ebb.coordinator.OperatorRequest.AcceptLoss;
import dev.ebb.simulated.cluster.ClusterConfig;
import dev.ebb.simulated.cluster.SimulatedCluster;
import dev.ebb.simulated.cluster.SimulatedNode;
import dev.ebb.simulation.Machine;
import dev.ebb.simulation.Simulation;
import dev.ebb.worker.topic.ProduceResult;
import dev.ebb.worker.topic.ProducerBatch;
import dev.ebb.worker.topic.TopicService.TopicDescriptor;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An outage makes no record late, and keeps no window open afterwards. */
class WatermarkStallTest {
  private static final int SHARD_COUNT = 6;
  private static final int KEY_COUNT = 31;
  private static final long LAG_MS = 20_000;
  private static final OutputTag<Long> LATE = new OutputTag<>("late", Codecs.LONG);

  private final CompletableFuture<ProduceResult> delayedAcknowledgement = new CompletableFuture<>();
  private Simulation simulation;
  private SimulatedCluster cluster;
  private NumberClient consumer;
  private TopicDescriptor input;
  private Duration idleTimeout = Duration.ofSeconds(2);
  private Duration maxDisorder = Duration.ofSeconds(1);
  private long lagMs = LAG_MS;
  private Duration nextCallDuration = Duration.ZERO;

  /** False if an outage of the object store is to prevent failovers. */
  private boolean keepsStandbys = true;

  // The producer has one batch in flight, and writes to its partitions in turn.
  private int partitionCount = SHARD_COUNT;
  private long batchNumber;

  /** Each batch has its number as its producer id, and those after this one continue its series. */
  private long lastProducerId = Long.MAX_VALUE;

  private long eventTimeMs;
  private int partition;

  /** The event times of partition 0 lag, and its worker stays healthy. */
  @ParameterizedTest(name = "seed {0}")
  @ValueSource(longs = {1, 2, 3})
  void keepsPartitionActiveWhileItsProducerWaitsForAnother(long seed) {
    keepsStandbys = false;
    startCluster(seed, /* startsNewChain= */ seed % 2 == 0);
    List<SimulatedNode> others =
        cluster.listNodes(node -> node.isWorker() && !ownsTask(node, new TaskId(0, 0)));

    // No other worker can replay the paused one's log meanwhile.
    simulation.getObjectStore().setAvailable(false);
    others.getFirst().getMachine().pause();
    simulation.runFor(Duration.ofSeconds(8));
    simulation.getObjectStore().setAvailable(true);
    others.getFirst().getMachine().resume();
    cluster.waitForStatus("all tasks run", ClusterStatus::isReady);
    int resultCount = consumer.listReceived("results", 0).size();
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(consumer.listReceived("late", 0)).isEmpty();
    assertThat(consumer.listReceived("results", 0)).hasSizeGreaterThan(resultCount);
  }

  /** No task sends a handoff to one that only reads a partition. */
  @ParameterizedTest(name = "all partitions are idle before: {0}")
  @ValueSource(booleans = {false, true})
  void makesNoRecordLateWhileOnlyAnInputTaskIsDown(boolean areAllIdle) {
    keepsStandbys = false;
    SimulatedNode victim = startClusterWithInputOnlyWorker();
    if (areAllIdle) {
      partitionCount = 0;
      simulation.runFor(Duration.ofSeconds(LAG_MS / 1000 + 5));
    }

    simulation.getObjectStore().setAvailable(false);
    int victimPartition = listTasks(victim).getFirst().shard();
    victim.getMachine().pause();
    simulation.runFor(Duration.ofSeconds(1));
    if (areAllIdle) {
      // The victim's record is the oldest, and waits while a later one resumes another partition.
      partitionCount = 3;
      createNextBatch();
      partition = victimPartition;
      simulation.runFor(Duration.ofSeconds(3));
      sendBatch(Long.MAX_VALUE, 3 - victimPartition, cluster.getLoop().getWallTimeMs());
    }
    simulation.runFor(Duration.ofSeconds(8));
    simulation.getObjectStore().setAvailable(true);
    victim.getMachine().resume();
    cluster.waitForStatus("all tasks run", ClusterStatus::isReady);
    int resultCount = consumer.listReceived("results", 0).size();
    simulation.runFor(Duration.ofSeconds(30));

    assertThat(consumer.listReceived("late", 0)).isEmpty();
    assertThat(consumer.listReceived("results", 0)).hasSizeGreaterThan(resultCount);
  }

  @Test
  void tellsASilentPartitionFromAnOutageWithoutCoordinators() {
    SimulatedNode victim = startClusterWithInputOnlyWorker();
    cluster.listNodes(node -> !node.isWorker()).forEach(node -> node.stop(Machine::crash));
    simulation.runFor(Duration.ofSeconds(10));

    victim.getMachine().pause();
    simulation.runFor(Duration.ofSeconds(8));
    victim.getMachine().resume();
    simulation.runFor(Duration.ofSeconds(10));
    partitionCount = 1;
    simulation.runFor(Duration.ofMillis(LAG_MS).plusSeconds(10));
    int resultCount = consumer.listReceived("results", 0).size();
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(consumer.listReceived("late", 0)).isEmpty();
    assertThat(consumer.listReceived("results", 0)).hasSizeGreaterThan(resultCount);
  }

  @ParameterizedTest(name = "the task fails over: {0}")
  @ValueSource(booleans = {false, true})
  void waitsForIdlePartitionWhoseTaskIsDown(boolean failsOver) {
    keepsStandbys = failsOver;
    SimulatedNode victim = startClusterWithIdleInputOnlyWorker();
    TaskId task = listTasks(victim).getFirst();

    simulation.getObjectStore().setAvailable(failsOver);
    victim.getMachine().pause();
    simulation.runFor(Duration.ofSeconds(1));
    long sendTimeMs = cluster.getLoop().getWallTimeMs();
    simulation.runFor(Duration.ofSeconds(9));
    simulation.getObjectStore().setAvailable(true);
    victim.getMachine().resume();
    cluster.waitForStatus("all tasks run", ClusterStatus::isReady);
    deliverDelayedBatch(task.shard(), sendTimeMs);

    assertWindowsCloseWithin(Duration.ofSeconds(15));
    assertThat(consumer.listReceived("late", 0)).isEmpty();
  }

  /** The delays are the default request timeouts of the Java client and of librdkafka. */
  @ParameterizedTest(name = "returns after {0} s")
  @ValueSource(ints = {30, 60})
  void waitsForNewProducerWhileFailedOwnerIsSilent(int delaySeconds) {
    SimulatedNode victim = startClusterWithIdleInputOnlyWorker();
    TaskId task = listTasks(victim).getFirst();

    victim.getMachine().pause();
    simulation.runFor(Duration.ofSeconds(1));
    long sendTimeMs = cluster.getLoop().getWallTimeMs();
    simulation.runFor(Duration.ofSeconds(delaySeconds));
    deliverDelayedBatch(task.shard(), sendTimeMs);

    assertWindowsCloseWithin(Duration.ofSeconds(80 - delaySeconds));
    assertThat(consumer.listReceived("late", 0)).isEmpty();
  }

  @Test
  void waitsForNoRequestTimeoutIfFailedOwnerRefusesConnections() {
    startClusterWithIdleInputOnlyWorker().stop(Machine::kill);
    simulation.runFor(Duration.ofSeconds(5));

    assertWindowsCloseWithin(Duration.ofSeconds(15));
  }

  @Test
  void waitsForIdlePartitionBeforeItsOutageIsDetected() {
    maxDisorder = Duration.ofMillis(400);
    SimulatedNode victim = startClusterWithIdleInputOnlyWorker();
    TaskId task = listTasks(victim).getFirst();

    victim.getMachine().pause();
    long sendTimeMs = cluster.getLoop().getWallTimeMs();
    simulation.runFor(Duration.ofSeconds(8));
    victim.getMachine().resume();
    deliverDelayedBatch(task.shard(), sendTimeMs);
    simulation.runFor(Duration.ofSeconds(15));

    assertThat(consumer.listReceived("late", 0)).isEmpty();
  }

  @Test
  void waitsForIdlePartitionDuringOutageOfOverFiveMinutes() {
    keepsStandbys = false;
    SimulatedNode victim = startClusterWithIdleInputOnlyWorker();
    TaskId task = listTasks(victim).getFirst();

    simulation.getObjectStore().setAvailable(false); // Prevents a failover.
    victim.getMachine().pause();
    simulation.runFor(Duration.ofSeconds(10));
    long sendTimeMs = cluster.getLoop().getWallTimeMs();
    simulation.runFor(Duration.ofMinutes(5));
    simulation.getObjectStore().setAvailable(true);
    victim.getMachine().resume();
    cluster.waitForStatus("all tasks run", ClusterStatus::isReady);
    deliverDelayedBatch(task.shard(), sendTimeMs);
    simulation.runFor(Duration.ofSeconds(15));

    assertThat(consumer.listReceived("late", 0)).isEmpty();
  }

  /** After a silence of 20 s, TCP's next retransmission can be as far away. */
  @Test
  void waitsForReconnectBackoffAfterIsolation() {
    startCluster(1, /* startsNewChain= */ true);
    cluster.listNodes(node -> !node.isWorker()).forEach(node -> node.stop(Machine::crash));
    simulation.runFor(Duration.ofSeconds(10));
    partitionCount = 1;
    List<SimulatedNode> peers =
        listWorkers().stream().filter(node -> !ownsTask(node, new TaskId(0, 1))).toList();

    peers.forEach(node -> node.getMachine().pause());
    long sendTimeMs = cluster.getLoop().getWallTimeMs();
    simulation.runFor(Duration.ofMillis(LAG_MS));
    peers.forEach(node -> node.getMachine().resume());
    simulation.runFor(Duration.ofSeconds(17));
    deliverDelayedBatch(1, sendTimeMs);

    assertWindowsCloseWithin(Duration.ofSeconds(10));
    assertThat(consumer.listReceived("late", 0)).isEmpty();
  }

  @Test
  void keepsWindowsOpenWhileIdlePartitionStaysDown() {
    SimulatedNode victim = startClusterWithIdleInputOnlyWorker();
    cluster.listNodes(node -> !node.isWorker()).forEach(node -> node.stop(Machine::crash));
    victim.stop(Machine::crash);
    simulation.runFor(Duration.ofSeconds(2));
    int resultCount = consumer.listReceived("results", 0).size();
    simulation.runFor(Duration.ofMinutes(5).plusSeconds(10));

    assertThat(consumer.listReceived("results", 0)).hasSize(resultCount);

    cluster.listNodes(_ -> true).forEach(SimulatedNode::start);
    cluster.waitForStatus("all tasks run", ClusterStatus::isReady);
    cluster.waitUntil(
        "windows close",
        () -> consumer.listReceived("results", 0).size() > resultCount + KEY_COUNT);
    assertThat(consumer.listReceived("late", 0)).isEmpty();
  }

  @Test
  void closesWindowsDuringFrequentMigrationsOfIdlePartitions() {
    startClusterWithIdleInputOnlyWorker();
    // The active partition moves too, and rightly awaits the next batch of a redirected producer.
    lastProducerId = batchNumber + 1;

    for (int step = 0; step < 10; step++) {
      cluster.scale(step % 2 == 0 ? 3 : 6);
      assertWindowsCloseWithin(Duration.ofSeconds(4));
    }
  }

  @Test
  void waitsForIdlePartitionThroughRecurringFailovers() {
    startClusterWithIdleInputOnlyWorker();
    long sendTimeMs = cluster.getLoop().getWallTimeMs();

    for (int step = 0; step < 8; step++) {
      SimulatedNode owner = cluster.listNodes(node -> ownsTask(node, new TaskId(0, 1))).getFirst();
      owner.stop(Machine::crash);
      owner.start();
      simulation.runFor(Duration.ofSeconds(8));
    }
    deliverDelayedBatch(1, sendTimeMs);

    assertWindowsCloseWithin(Duration.ofSeconds(15));
    assertThat(consumer.listReceived("late", 0)).isEmpty();
  }

  /** Only a host with the former address resets the connections of the waiting clients. */
  @ParameterizedTest(name = "it has another address: {0}")
  @ValueSource(booleans = {false, true})
  void shortensTheWaitOnlyIfTheOwnerReturnsAtItsAddress(boolean hasMoved) {
    SimulatedNode victim = startClusterWithIdleInputOnlyWorker();
    TaskId task = listTasks(victim).getFirst();
    long sendTimeMs = cluster.getLoop().getWallTimeMs();

    victim.stop(Machine::crash);
    if (hasMoved) {
      victim.changeIpAddresses();
    }
    victim.start();
    simulation.runFor(Duration.ofSeconds(30));
    deliverDelayedBatch(task.shard(), sendTimeMs);

    assertWindowsCloseWithin(Duration.ofSeconds(60));
    assertThat(consumer.listReceived("late", 0)).hasSize(hasMoved ? 0 : KEY_COUNT);
  }

  @ParameterizedTest(name = "calls of {0} ms")
  @ValueSource(longs = {600, 3000})
  void closesWindowsAlthoughSlowCallsRecurWithinTheIdleTimeout(long callMs) {
    idleTimeout = Duration.ofSeconds(15);
    startCluster(1, /* startsNewChain= */ false);
    partitionCount = SHARD_COUNT - 1;
    Duration callDuration = Duration.ofMillis(callMs);
    cluster
        .getLoop()
        .schedulePeriodically(callDuration.multipliedBy(4), () -> nextCallDuration = callDuration);
    simulation.runFor(idleTimeout.multipliedBy(3));

    int resultCount = consumer.listReceived("results", 0).size();
    simulation.runFor(idleTimeout);

    assertThat(consumer.listReceived("results", 0)).hasSizeGreaterThan(resultCount);
    assertThat(consumer.listReceived("late", 0)).isEmpty();
  }

  @Test
  void closesWindowsAfterLossOfIdleReports() throws IOException {
    keepsStandbys = false;
    startCluster(1, /* startsNewChain= */ true);
    simulation.getObjectStore().setAvailable(false);
    partitionCount = 0;
    simulation.runFor(Duration.ofSeconds(6));

    for (SimulatedNode node : cluster.listNodes(SimulatedNode::isWorker)) {
      for (String name : node.getLogDisk().listFiles()) {
        try (DiskFile file = node.getLogDisk().open(name)) {
          file.write(ByteBuffer.allocate((int) file.getSize()), 0);
          file.sync();
        }
      }
    }
    SimulatedNode victim = cluster.listNodes(node -> ownsTask(node, new TaskId(1, 0))).getFirst();
    victim.stop(Machine::crash);
    victim.start();
    simulation.getObjectStore().setAvailable(true);
    simulation.runFor(Duration.ofSeconds(15));
    String waits = cluster.findStatus().orElseThrow().waits().toString();
    var log = Pattern.compile("the log of ([-\\w]+)").matcher(waits);
    assertThat(log.find()).as(waits).isTrue();
    cluster.submit(new AcceptLoss(log.group(1)));
    cluster.waitForStatus("all tasks run", ClusterStatus::isReady);
    simulation.runFor(Duration.ofSeconds(LAG_MS / 1000));

    int resultCount = consumer.listReceived("results", 0).size();
    partitionCount = 1;
    simulation.runFor(Duration.ofSeconds(20));
    List<Long> keys = consumer.listReceived("results", 0);
    assertThat(keys.stream().skip(resultCount).distinct()).hasSize(KEY_COUNT);
  }

  private void assertWindowsCloseWithin(Duration timeout) {
    int resultCount = consumer.listReceived("results", 0).size();
    simulation.runFor(timeout);
    assertThat(consumer.listReceived("results", 0)).hasSizeGreaterThan(resultCount);
  }

  /** Sends one batch of a second producer, and waits for its acknowledgement. */
  private void deliverDelayedBatch(int target, long timeMs) {
    sendBatch(Long.MAX_VALUE, target, timeMs);
    simulation.await(delayedAcknowledgement);
  }

  /** Only partition 0 stays active, with current event times. */
  private SimulatedNode startClusterWithIdleInputOnlyWorker() {
    lagMs = 0;
    SimulatedNode worker = startClusterWithInputOnlyWorker();
    partitionCount = 1;
    simulation.runFor(Duration.ofSeconds(10));
    return worker;
  }

  private SimulatedNode startClusterWithInputOnlyWorker() {
    partitionCount = 3;
    startCluster(1, /* startsNewChain= */ true, new ClusterConfig(1, false, 6, 3, true, 1 << 20));
    cluster.scale(6);
    simulation.runFor(Duration.ofSeconds(30));
    return cluster
        .listNodes(
            node ->
                List.of(List.of(new TaskId(0, 1)), List.of(new TaskId(0, 2)))
                    .contains(listTasks(node)))
        .getFirst();
  }

  private void startCluster(long seed, boolean startsNewChain) {
    startCluster(seed, startsNewChain, new ClusterConfig(1, false, 4, SHARD_COUNT, true, 1 << 20));
  }

  private void startCluster(long seed, boolean startsNewChain, ClusterConfig config) {
    var pipeline = new Pipeline();
    Stream<Long> times =
        pipeline
            .readFrom("times")
            .map("parse", this::parseMessage, Codecs.LONG)
            .trackEventTime("time", timeMs -> timeMs, maxDisorder, idleTimeout);
    var counts =
        (startsNewChain ? times.startNewChain() : times)
            .keyBy(timeMs -> timeMs / 10 % KEY_COUNT, KeyType.LONG)
            .window(Windows.tumbling(Duration.ofSeconds(1)), timeMs -> timeMs)
            .sendLateTo(LATE)
            .aggregate("count", _ -> 1L, Long::sum, Codecs.LONG);
    counts.sinkTo("results", result -> NumberClient.toMessage(result.key()));
    counts.getSideOutput(LATE).sinkTo("late", NumberClient::toMessage);
    simulation = new Simulation(seed);
    cluster =
        new SimulatedCluster(
            simulation, keepsStandbys ? config : config.withoutStandbys(), pipeline);
    simulation.runFor(Duration.ofMillis(LAG_MS));
    consumer = new NumberClient(cluster);
    consumer.stopProducing();
    var topics = new CompletableFuture<List<TopicDescriptor>>();
    listWorkers().getFirst().call(service -> topics.complete(service.getTopics()));
    input = simulation.await(topics).stream().filter(TopicDescriptor::isInput).findAny().get();
    createNextBatch();
    cluster.getLoop().schedulePeriodically(Duration.ofMillis(50), this::sendBatch);
    simulation.runFor(Duration.ofSeconds(10));
  }

  private long parseMessage(Message message) {
    Duration duration = nextCallDuration;
    nextCallDuration = Duration.ZERO;
    if (duration.isPositive()) {
      cluster.blockRunningWorker(duration);
    }
    return NumberClient.toNumber(message);
  }

  private List<SimulatedNode> listWorkers() {
    return cluster.listNodes(SimulatedNode::isWorker);
  }

  private boolean ownsTask(SimulatedNode node, TaskId task) {
    return listTasks(node).contains(task);
  }

  private List<TaskId> listTasks(SimulatedNode node) {
    return cluster.readMetadata().getOwnerships().listRoutes().stream()
        .filter(route -> route.owner().node().equals(node.getId()))
        .map(Route::task)
        .toList();
  }

  private void createNextBatch() {
    batchNumber++;
    partition = (int) (batchNumber % Math.max(1, partitionCount));
    eventTimeMs = cluster.getLoop().getWallTimeMs() - (partition == 0 ? lagMs : 0);
  }

  private void sendBatch() {
    if (partitionCount == 0) {
      createNextBatch();
      return;
    }
    sendBatch(batchNumber, partition, eventTimeMs);
  }

  private void sendBatch(long number, int target, long timeMs) {
    List<Message> messages =
        LongStream.range(0, KEY_COUNT)
            .mapToObj(index -> NumberClient.toMessage(timeMs - 10 * index))
            .toList();
    var payload = Bytes.wrap(SimulatedNode.BATCH_CODEC.toByteArray(messages));
    long producerId = Math.min(number, lastProducerId);
    int baseSequence = (int) (number - producerId) * KEY_COUNT;
    var batch = new ProducerBatch(producerId, (short) 0, baseSequence, KEY_COUNT, number, payload);
    for (SimulatedNode node : listWorkers()) {
      node.call(
          service ->
              service.produce(
                  input,
                  target,
                  batch,
                  result -> {
                    if (result instanceof ProduceResult.Acknowledged && number == batchNumber) {
                      createNextBatch();
                    }
                    if (result instanceof ProduceResult.Acknowledged && number == Long.MAX_VALUE) {
                      delayedAcknowledgement.complete(result);
                    }
                  }));
    }
  }
}
