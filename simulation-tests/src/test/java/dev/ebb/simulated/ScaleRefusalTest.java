package dev.ebb.simulated;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ebb.api.Pipeline;
import dev.ebb.coordinator.OperatorRequest;
import dev.ebb.simulated.cluster.ClusterConfig;
import dev.ebb.simulated.cluster.SimulatedCluster;
import dev.ebb.simulation.Simulation;
import org.junit.jupiter.api.Test;

class ScaleRefusalTest {
  @Test
  void refusesFewerWorkersThanTheCoordinatorsHave() {
    var pipeline = new Pipeline();
    pipeline.readFrom("in").sinkTo("out", message -> message);
    var cluster =
        new SimulatedCluster(
            new Simulation(1), new ClusterConfig(3, true, 4, 4, true, 1 << 20), pipeline);
    cluster.waitForStatus("all tasks run", status -> status.isReady());

    assertThatThrownBy(() -> scaleTo(cluster, 2)).hasMessageContaining("at least 3");
    scaleTo(cluster, 3);

    assertThat(cluster.readMetadata().getFixedWorkerCount()).isEqualTo(3);
  }

  private static void scaleTo(SimulatedCluster cluster, int workerCount) {
    cluster
        .getSimulation()
        .await(cluster.getLeader().getCoordinator().submit(new OperatorRequest.Scale(workerCount)));
  }
}
