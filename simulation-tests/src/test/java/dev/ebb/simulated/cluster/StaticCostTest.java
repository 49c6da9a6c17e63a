package dev.ebb.simulated.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.Pipeline;
import dev.ebb.simulation.Simulation;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class StaticCostTest {
  @Test
  void pauseOfAnIdleNodeDoesNotRaiseStaticProvisioning() {
    var pipeline = new Pipeline();
    pipeline.readFrom("input").sinkTo("output", message -> message);
    var simulation = new Simulation(1);
    var cluster =
        new SimulatedCluster(simulation, new ClusterConfig(3, true, 4, 4, true, 1 << 20), pipeline);
    simulation.runFor(Duration.ofSeconds(30));
    double initialCores = readStaticCores(cluster);
    SimulatedNode follower = cluster.listNodes(node -> node != cluster.getLeader()).getFirst();

    follower.getMachine().pause();
    simulation.runFor(Duration.ofSeconds(16));
    follower.getMachine().resume();
    simulation.runFor(Duration.ofSeconds(20));

    assertThat(readStaticCores(cluster)).isEqualTo(initialCores);
  }

  private static double readStaticCores(SimulatedCluster cluster) {
    long nowMs = cluster.getLoop().getWallTimeMs();
    return cluster
        .getSimulation()
        .await(cluster.getLeader().getCoordinator().readHistory(nowMs - 600_000, nowMs))
        .cost()
        .staticCores();
  }
}
