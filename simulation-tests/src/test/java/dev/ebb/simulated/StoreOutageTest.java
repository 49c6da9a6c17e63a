package dev.ebb.simulated;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.KeyType;
import dev.ebb.api.KeyedContext;
import dev.ebb.api.Pipeline;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.state.ValueState;
import dev.ebb.cluster.control.Route;
import dev.ebb.coordinator.OperatorRequest;
import dev.ebb.simulated.cluster.ClusterConfig;
import dev.ebb.simulated.cluster.SimulatedCluster;
import dev.ebb.simulated.cluster.SimulatedNode;
import dev.ebb.simulation.Machine;
import dev.ebb.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Outputs continue while the object store hangs or fails. The state has several times the size of
 * the caches, and is first read during the outage.
 */
class StoreOutageTest {
  private static final int KEY_COUNT = 1000;
  private static final int WORKER_COUNT = 5;
  private static final Duration WRITE_DURATION = Duration.ofSeconds(35);
  private static final Duration REPLICATION_DURATION = Duration.ofSeconds(30);
  private static final ValueState.Descriptor<String> TEXT =
      new ValueState.Descriptor<>("text", Codecs.STRING, "");

  private Simulation simulation;
  private SimulatedCluster cluster;
  private NumberClient client;
  private long firstReadNumber = Long.MAX_VALUE;

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("ebb.outageSeedCount", 4));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void outputsContinueThroughMovesAnElectionAndAFailure(long seed) {
    startCluster(seed, /* shardCount= */ seed % 2 == 0 ? 6 : 1);
    RandomGenerator random = simulation.getRandom();
    for (int moveCount = random.nextInt(4); moveCount > 0; moveCount--) {
      moveTasks();
    }

    startOutage(/* isHanging= */ seed % 3 != 0);
    verifyOutputs("the start of the outage");
    var events =
        new ArrayList<Runnable>(
            List.of(this::moveTasks, this::moveTasks, this::electLeader, this::crashOwner));
    Collections.shuffle(events, random);
    for (int index = 0; index < events.size(); index++) {
      events.get(index).run();
      verifyOutputs("event " + index);
    }
  }

  @Test
  void tasksThatHaveJustMovedTwiceReadFromTheirFormerWorkers() {
    startCluster(1, 6);
    moveTasks();
    moveTasks();

    startOutage(/* isHanging= */ true);

    verifyOutputs("the start of the outage");
  }

  @Test
  void workerCanFailAtTheStartOfTheOutage() {
    startCluster(1, 6);
    simulation.runFor(REPLICATION_DURATION);

    startOutage(/* isHanging= */ true);
    chooseOwner().stop(Machine::crash);

    verifyOutputs("the failure");
  }

  @Test
  @ExpectedToFail(
      value = "A run that no other worker has copied yet is then only in the store",
      withExceptions = AssertionError.class)
  void workerCanFailBeforeItsRunsAreCopied() {
    startClient(1, 6);
    setDiskCapacities(1200 << 20); // Postpones the copies.
    simulation.runFor(WRITE_DURATION);
    setDiskCapacities(100L << 30);

    startOutage(/* isHanging= */ true);
    chooseOwner().stop(Machine::crash);

    verifyOutputs("the failure");
  }

  @Test
  void idleStandbyHolderTakesOverAfterAnElection() {
    startCluster(1, 1);
    startOutage(/* isHanging= */ true);

    electLeader();
    crashOwner();

    verifyOutputs("the failure");
  }

  @Test
  void workerWithALowDiskReadsFromItsTasksStandbys() {
    startCluster(1, 6);
    chooseOwner().getStateDisk().setCapacityBytes(400 << 20);
    simulation.runFor(REPLICATION_DURATION);

    startOutage(/* isHanging= */ true);

    verifyOutputs("the start of the outage");
  }

  @Test
  void statusNamesAReadThatOnlyTheStoreCanServe() {
    startCluster(1, 6);
    setDiskCapacities(400 << 20); // Evicts the uploaded runs.
    simulation.runFor(Duration.ofSeconds(20));

    startOutage(/* isHanging= */ true);
    simulation.runFor(Duration.ofSeconds(6));

    assertThat(cluster.findStatus().orElseThrow().waits())
        .anyMatch(wait -> wait.matches(".* on node-\\d+: a read of .*\\.run waits for .*"));
    simulation.getObjectStore().setHanging(false);
    verifyOutputs("the end of the outage");
    assertThat(cluster.findStatus().orElseThrow().waits()).noneMatch(wait -> wait.contains(".run"));
  }

  private void startCluster(long seed, int shardCount) {
    startClient(seed, shardCount);
    simulation.runFor(WRITE_DURATION);
  }

  private void startClient(long seed, int shardCount) {
    var pipeline = new Pipeline();
    pipeline
        .readFrom("numbers")
        .map("parse", NumberClient::toNumber, Codecs.LONG)
        .keyBy(number -> number % KEY_COUNT, KeyType.LONG)
        .process("access", this::accessText, Codecs.LONG)
        .sinkTo("output", NumberClient::toMessage);
    simulation = new Simulation(seed);
    var config =
        new ClusterConfig(3, false, WORKER_COUNT, shardCount, true, 256 << 10, WORKER_COUNT, 1, 1);
    cluster = new SimulatedCluster(simulation, config, pipeline);
    client = new NumberClient(cluster);
    LongStream.range(0, KEY_COUNT).forEach(client::retryUntilAcknowledged);
  }

  private void setDiskCapacities(long byteCount) {
    cluster
        .listNodes(SimulatedNode::isWorker)
        .forEach(node -> node.getStateDisk().setCapacityBytes(byteCount));
  }

  private void startOutage(boolean isHanging) {
    firstReadNumber = client.getNextNumber();
    simulation.getObjectStore().setHanging(isHanging);
    simulation.getObjectStore().setAvailable(isHanging);
  }

  private void moveTasks() {
    SimulatedNode owner = chooseOwner();
    cluster.submit(new OperatorRequest.Drain(owner.getId(), /* isCancelled= */ false));
    cluster.waitUntil(owner + " has no task", () -> !listOwners().contains(owner));
    cluster.submit(new OperatorRequest.Drain(owner.getId(), /* isCancelled= */ true));
  }

  private void electLeader() {
    SimulatedNode leader = cluster.getLeader();
    leader.getMachine().pause();
    cluster.waitUntil("another coordinator leads", () -> !cluster.getLeader().equals(leader));
    leader.getMachine().resume();
  }

  private void crashOwner() {
    cluster.waitForStatus(
        "all tasks have standbys", status -> status.tasks().withStandby() == listOwners().size());
    simulation.runFor(REPLICATION_DURATION);
    chooseOwner().stop(Machine::crash);
  }

  /** Expects the output of every event of 2 s, which start 4 s from now, within a further 2 s. */
  private void verifyOutputs(String cause) {
    simulation.runFor(Duration.ofSeconds(4));
    long startNumber = client.getNextNumber();
    simulation.runFor(Duration.ofSeconds(2));
    long endNumber = client.getNextNumber();
    LongStream.range(startNumber, endNumber).forEach(client::retryUntilAcknowledged);
    simulation.runFor(Duration.ofSeconds(2));

    assertThat(client.listReceived("output", startNumber))
        .as(() -> "outputs after %s; status: %s".formatted(cause, cluster.findStatus()))
        .containsAll(LongStream.range(startNumber, endNumber).boxed().toList());
  }

  private SimulatedNode chooseOwner() {
    List<SimulatedNode> owners = listOwners();
    return owners.get(simulation.getRandom().nextInt(owners.size()));
  }

  private List<SimulatedNode> listOwners() {
    List<Route> routes = cluster.readMetadata().getOwnerships().listLiveRoutes();
    return routes.stream()
        .map(route -> cluster.getNode(requireNonNull(route.owner()).node()))
        .toList();
  }

  /** The first event of a key writes its text. A read of any other text emits nothing. */
  private void accessText(long number, KeyedContext<Long, Long> context) {
    String expectedText = "%4d".formatted(number % KEY_COUNT).repeat(1000);
    if (number < KEY_COUNT) {
      context.getState(TEXT).set(expectedText);
    }
    if (number < firstReadNumber || context.getState(TEXT).get().equals(expectedText)) {
      context.emit(number);
    }
  }
}
