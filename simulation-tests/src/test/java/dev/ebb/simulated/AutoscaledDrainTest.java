package dev.ebb.simulated;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.KeyType;
import dev.ebb.api.Pipeline;
import dev.ebb.api.codec.Codecs;
import dev.ebb.cluster.NodeId;
import dev.ebb.coordinator.ClusterStatus;
import dev.ebb.coordinator.OperatorRequest;
import dev.ebb.simulated.cluster.ClusterConfig;
import dev.ebb.simulated.cluster.SimulatedCluster;
import dev.ebb.simulation.Simulation;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class AutoscaledDrainTest {
  private final Simulation simulation = new Simulation(1);

  @Test
  void replacesADrainedWorkerWhileThePlannerChoosesTheCount() {
    var pipeline = new Pipeline();
    pipeline
        .readFrom("numbers")
        .map("parse", NumberClient::toNumber, Codecs.LONG)
        .keyBy(number -> number, KeyType.LONG)
        .map("forward", number -> number, Codecs.LONG)
        .sinkTo("output", NumberClient::toMessage);
    var cluster =
        new SimulatedCluster(
            simulation, new ClusterConfig(1, false, 4, 6, true, 1 << 20), pipeline);
    var client = new NumberClient(cluster);
    cluster.waitForStatus("three workers run", status -> status.isReady() && status.workers() == 3);
    cluster.submit(new OperatorRequest.Scale(null));
    int drainedId =
        cluster.findStatus().orElseThrow().nodes().stream()
            .filter(node -> node.tasks() > 0)
            .findFirst()
            .orElseThrow()
            .id();

    cluster.submit(new OperatorRequest.Drain(new NodeId(drainedId), /* isCancelled= */ false));
    cluster.waitForStatus(
        "the node is drained", status -> findNode(status, drainedId).state().equals("drained"));
    simulation.runFor(Duration.ofSeconds(30));
    client.stopProducing();
    simulation.runFor(Duration.ofSeconds(5));

    ClusterStatus status = cluster.findStatus().orElseThrow();
    assertThat(findNode(status, drainedId).state()).isEqualTo("drained");
    assertThat(findNode(status, drainedId).tasks()).isZero();
    assertThat(status.nodes())
        .filteredOn(node -> node.state().equals("active") && node.roles().contains("worker"))
        .hasSize(3);
    assertThat(client.listReceived("output", 0))
        .isNotEmpty()
        .doesNotHaveDuplicates()
        .containsAll(client.acknowledged);
  }

  private static ClusterStatus.Node findNode(ClusterStatus status, int id) {
    return status.nodes().stream().filter(node -> node.id() == id).findAny().orElseThrow();
  }
}
