package dev.ebb.simulated;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.KeyType;
import dev.ebb.api.Message;
import dev.ebb.api.Pipeline;
import dev.ebb.api.Stream;
import dev.ebb.api.codec.Codecs;
import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.metadata.Ownership;
import dev.ebb.cluster.metadata.RecoveryOverride;
import dev.ebb.coordinator.ClusterStatus;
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
import java.util.Optional;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A task that waits for an operator prevents neither the truncation of a log nor a drain. */
class WaitingTaskTest {
  private static final ClusterConfig CONFIG =
      new ClusterConfig(1, false, 4, 8, true, 1 << 20, 4, 1, 1);

  enum Fault {
    /** The task is not loaded. */
    CRASH,
    /** The task stops within its replay. */
    DIVERGENCE
  }

  private final Simulation simulation = new Simulation(Long.getLong("ebb.fuzzSeed", 1));
  private Predicate<Long> impureFilter = _ -> true;
  private SimulatedCluster cluster;
  private NumberClient client;

  @ParameterizedTest
  @EnumSource
  void releasesTheLogOfItsOwner(Fault fault) {
    Ownership stopped = stopTask(fault);
    Incarnation owner = requireNonNull(stopped.owner());
    long firstIndex = stopped.ranges().getLast().startIndex();

    simulation.runFor(Duration.ofSeconds(45));

    assertThat(requireNonNull(cluster.readMetadata().getLog(owner)).startIndex())
        .isGreaterThan(firstIndex);
    resumeAndVerifyOutputs(stopped, fault);
  }

  @ParameterizedTest
  @EnumSource
  void leavesADrainingNodeAndStaysStopped(Fault fault) {
    Ownership stopped = stopTask(fault);
    NodeId node = requireNonNull(stopped.owner()).node();

    cluster.submit(new OperatorRequest.Drain(node, false));
    simulation.runFor(Duration.ofSeconds(40));

    assertThat(cluster.readMetadata().findReleaseBlocker(node)).isEmpty();
    assertThat(cluster.findStatus().orElseThrow().tasks().stopped()).isEqualTo(1);
    cluster.getNode(node).stop(Machine::crash);
    resumeAndVerifyOutputs(stopped, fault);
  }

  @Test
  void repeatsALongReplayOnceOnTheTargetOfADrain() {
    startCluster(/* needsReplay= */ true);
    var task = new TaskId(0, 0);
    simulation.runFor(Duration.ofSeconds(5));
    simulation.getObjectStore().setAvailable(false); // Lengthens the replay.
    long firstNumber = client.getNextNumber();
    simulation.runFor(Duration.ofSeconds(100));
    var replayedNumbers = new ArrayList<Long>();
    long endNumber = client.getNextNumber();
    impureFilter =
        number -> {
          if (number % CONFIG.partitionCount() == task.shard()
              && number >= firstNumber
              && number < endNumber) {
            replayedNumbers.add(number);
            cluster.blockRunningWorker(Duration.ofMillis(30));
          }
          return true;
        };
    SimulatedNode owner = cluster.getNode(getOwnerNode(task));
    owner.stop(Machine::crash);
    owner.start();
    simulation.getObjectStore().setAvailable(true);
    simulation.runFor(Duration.ofSeconds(11));
    assertThat(cluster.findStatus().orElseThrow().tasks().recovering()).isPositive();

    NodeId node = getOwnerNode(task);
    cluster.submit(new OperatorRequest.Drain(node, false));
    cluster.waitUntil(
        "the node is drained", () -> cluster.readMetadata().findReleaseBlocker(node).isEmpty());
    cluster.waitForStatus("all tasks run", ClusterStatus::isReady);
    client.stopProducing();
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(Collections.frequency(replayedNumbers, replayedNumbers.getFirst())).isEqualTo(2);
    assertThat(client.listReceived("out", 0))
        .doesNotHaveDuplicates()
        .containsAll(client.acknowledged);
  }

  @Test
  void releasesTheSourceOfAMigrationThatPrecedesTheStop() {
    startCluster(/* needsReplay= */ true);
    simulation.runFor(Duration.ofSeconds(5));
    var task = new TaskId(0, 0);
    NodeId source = getOwnerNode(task);
    simulation.getObjectStore().setAvailable(false); // Delays the checkpoint on the target.
    cluster.submit(new OperatorRequest.Drain(source, false));
    cluster.waitUntil("the task has moved", () -> !getOwnerNode(task).equals(source));

    impureFilter = number -> number % CONFIG.partitionCount() != task.shard();
    SimulatedNode target = cluster.getNode(getOwnerNode(task));
    target.stop(Machine::crash);
    target.start();
    simulation.getObjectStore().setAvailable(true);
    cluster.waitForStatus("the task stops", status -> status.tasks().stopped() == 1);
    simulation.runFor(Duration.ofSeconds(40));

    assertThat(cluster.readMetadata().findReleaseBlocker(source)).isEmpty();
    cluster.getNode(source).stop(Machine::crash);
    cluster.getNode(source).getMachine().wipeDisks();
    cluster.getNode(source).start();
    resumeAndVerifyOutputs(getRecord(task), Fault.DIVERGENCE);
  }

  @Test
  void boundsTheLogOfASourceThatKeepsRunning() {
    startCluster(/* needsReplay= */ true);
    cluster.scale(3);
    simulation.runFor(Duration.ofSeconds(30));
    cluster.scale(4);
    cluster.waitUntil("a task has moved", () -> findMovedTask().isPresent());
    Ownership moved = findMovedTask().orElseThrow();
    Incarnation source = moved.ranges().getFirst().writer();
    impureFilter = number -> number % CONFIG.partitionCount() != moved.task().shard();
    SimulatedNode target = cluster.getNode(getOwnerNode(moved.task()));
    target.stop(Machine::crash);
    target.start();
    cluster.waitForStatus("the task stops", status -> status.tasks().stopped() == 1);

    simulation.runFor(Duration.ofSeconds(100));

    assertThat(requireNonNull(cluster.readMetadata().getLog(source)).segments())
        .filteredOn(segment -> !segment.isOpen() && !segment.replicas().isEmpty())
        .hasSizeLessThan(12);
    resumeAndVerifyOutputs(moved, Fault.DIVERGENCE);
  }

  private Optional<Ownership> findMovedTask() {
    return cluster.readMetadata().getOwnerships().getRecords().stream()
        .filter(record -> record.task().chain() == 0 && record.ranges().size() > 1)
        .findFirst();
  }

  private Ownership getRecord(TaskId task) {
    return requireNonNull(cluster.readMetadata().getOwnerships().getRecord(task));
  }

  private NodeId getOwnerNode(TaskId task) {
    return requireNonNull(getRecord(task).owner()).node();
  }

  private Pipeline definePipeline() {
    var pipeline = new Pipeline();
    // With two readers of the topic, the log holds its batches, and a replay calls the filter.
    Stream<Message> input = pipeline.readFrom("numbers");
    input.filter("discard", _ -> false).sinkTo("discarded", message -> message);
    input
        .map("parse", NumberClient::toNumber, Codecs.LONG)
        .filter("impure", number -> impureFilter.test(number))
        .keyBy(number -> number, KeyType.LONG)
        .map("copy", number -> number, Codecs.LONG)
        .sinkTo("out", NumberClient::toMessage);
    return pipeline;
  }

  /** A standby would skip the replay that stops or delays the task. */
  private void startCluster(boolean needsReplay) {
    cluster =
        new SimulatedCluster(
            simulation, needsReplay ? CONFIG.withoutStandbys() : CONFIG, definePipeline());
    client = new NumberClient(cluster);
  }

  private Ownership stopTask(Fault fault) {
    startCluster(/* needsReplay= */ fault == Fault.DIVERGENCE);
    simulation.runFor(Duration.ofSeconds(5));
    List<SimulatedNode> workers = cluster.listNodes(SimulatedNode::isWorker);
    for (SimulatedNode node : workers) {
      node.getMachine()
          .setFailureHandler(
              _ -> {
                node.stop(Machine::kill);
                cluster.getLoop().schedule(Duration.ofSeconds(1), node::start);
              });
    }
    long faultyNumber = client.getNextNumber() + 10;
    client.retryUntilAcknowledged(faultyNumber);
    if (fault == Fault.CRASH) {
      impureFilter =
          number -> {
            if (number == faultyNumber) {
              throw new OutOfMemoryError();
            }
            return true;
          };
    } else {
      cluster.waitUntil("it is acknowledged", () -> client.acknowledged.contains(faultyNumber));
      simulation.runFor(Duration.ofMillis(300));
      impureFilter = number -> number != faultyNumber;
      workers.forEach(node -> node.stop(Machine::crash));
      workers.forEach(SimulatedNode::start);
    }
    simulation.runFor(Duration.ofSeconds(15));
    ClusterStatus status = cluster.findStatus().orElseThrow();
    assertThat(status.tasks().stopped()).isEqualTo(1);
    return cluster.readMetadata().getOwnerships().getRecords().stream()
        .filter(
            each -> status.waits().stream().anyMatch(wait -> wait.startsWith(each.task() + " ")))
        .findFirst()
        .orElseThrow();
  }

  private void resumeAndVerifyOutputs(Ownership stopped, Fault fault) {
    impureFilter = _ -> true;
    if (fault == Fault.CRASH) {
      cluster.submit(
          new OperatorRequest.ResumeTask(stopped.task().toString(), RecoveryOverride.NONE));
    } else {
      // The next replay is exact.
      List<SimulatedNode> workers = cluster.listNodes(SimulatedNode::isWorker);
      workers.forEach(node -> node.stop(Machine::crash));
      workers.forEach(SimulatedNode::start);
      simulation.runFor(Duration.ofSeconds(3));
    }
    cluster.waitForStatus("all tasks run", ClusterStatus::isReady);
    client.stopProducing();
    simulation.runFor(Duration.ofSeconds(10));
    assertThat(client.listReceived("out", 0))
        .doesNotHaveDuplicates()
        .containsAll(client.acknowledged);
  }
}
