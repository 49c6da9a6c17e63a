package dev.ebb.simulated;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.KeyType;
import dev.ebb.api.Pipeline;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codecs;
import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.TaskId;
import dev.ebb.coordinator.ClusterStatus;
import dev.ebb.simulated.cluster.ClusterConfig;
import dev.ebb.simulated.cluster.SimulatedCluster;
import dev.ebb.simulated.cluster.SimulatedNode;
import dev.ebb.simulation.Machine;
import dev.ebb.simulation.Simulation;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Workers restart while logs fill their disks, and their replays send more than an outbox holds.
 */
class FullDiskRestartTest {
  /** Less than a log replica needs, and enough for checkpoints. */
  private static final long FULL_CAPACITY_BYTES = 200 << 20;

  private static final int RECORD_BYTES = 200_000;

  @ParameterizedTest(name = "restartsAllWorkers = {0}")
  @ValueSource(booleans = {false, true})
  void deletesTheOldLogWithoutALogWrite(boolean restartsAllWorkers) {
    var pipeline = new Pipeline();
    pipeline
        .readFrom("numbers")
        .map("pad", message -> padNumber(NumberClient.toNumber(message)), Codecs.BYTES)
        .startNewChain()
        .keyBy(FullDiskRestartTest::readNumber, KeyType.LONG)
        .map("read", FullDiskRestartTest::readNumber, Codecs.LONG)
        .sinkTo("out", NumberClient::toMessage);
    var simulation = new Simulation(Long.getLong("ebb.fuzzSeed", 1));
    var cluster =
        new SimulatedCluster(
            simulation, new ClusterConfig(1, false, 3, 3, true, 1 << 20), pipeline);
    List<SimulatedNode> workers = cluster.listNodes(SimulatedNode::isWorker);
    simulation.getObjectStore().setAvailable(false);
    var client = new NumberClient(cluster);
    simulation.runFor(Duration.ofSeconds(6));
    workers.forEach(node -> node.getLogDisk().setCapacityBytes(FULL_CAPACITY_BYTES));
    simulation.runFor(Duration.ofSeconds(12));

    Incarnation busyOwner =
        requireNonNull(
            requireNonNull(cluster.readMetadata().getOwnerships().getRecord(new TaskId(0, 0)))
                .owner());
    (restartsAllWorkers ? workers : List.of(cluster.getNode(busyOwner.node())))
        .forEach(node -> node.stop(Machine::kill));
    simulation.getObjectStore().setAvailable(true);
    workers.forEach(SimulatedNode::start);
    simulation.runFor(Duration.ofSeconds(45));

    assertThat(cluster.readMetadata().getLog(busyOwner)).as("the replayed log").isNull();
    workers.forEach(node -> node.getLogDisk().setCapacityBytes(Long.MAX_VALUE / 2));
    long firstNumber = client.getNextNumber();
    cluster.waitUntil("ingress resumes", () -> client.acknowledged.last() > firstNumber + 100);
    client.stopProducing();
    cluster.waitForStatus("all tasks run", ClusterStatus::isReady);
    cluster.waitUntil(
        "all outputs arrive", () -> client.listReceived("out", 0).containsAll(client.acknowledged));
    assertThat(client.listReceived("out", 0)).doesNotHaveDuplicates();
  }

  /** Pads the numbers of partition 0, so that the other tasks recover first. */
  private static Bytes padNumber(long number) {
    var bytes = new byte[number % 3 == 0 ? RECORD_BYTES : Long.BYTES];
    new SplittableRandom(number).nextBytes(bytes);
    return Bytes.wrap(ByteBuffer.wrap(bytes).putLong(number).array());
  }

  private static long readNumber(Bytes padded) {
    return ByteBuffer.wrap(padded.toByteArray()).getLong();
  }
}
