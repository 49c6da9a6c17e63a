package dev.ebb.simulated;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.coordinator.ClusterStatus;
import dev.ebb.simulated.cluster.ClusterConfig;
import dev.ebb.simulated.cluster.SimulatedCluster;
import dev.ebb.simulated.workload.HashChainWorkload;
import dev.ebb.simulated.workload.WriteHeavyWorkload;
import dev.ebb.simulation.Simulation;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks a loaded cluster that scales without faults. */
class ScalingTest {
  private final Simulation simulation = new Simulation(1);

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void scalesOutAndIn(boolean isChainingEnabled) {
    Scenario scenario = startScenario(isChainingEnabled);
    SimulatedCluster cluster = scenario.getCluster();

    cluster.scale(6);
    cluster.waitForStatus(
        "6 workers have tasks",
        status -> status.nodes().stream().filter(node -> node.tasks() > 0).count() == 6);
    cluster.scale(3);
    cluster.waitForStatus("3 workers remain", status -> status.workers() == 3);

    scenario.verifyCompletion();
    ClusterStatus.Migrations migrations = cluster.findStatus().orElseThrow().migrations();
    assertThat(migrations.completed()).isGreaterThanOrEqualTo(6);
    assertThat(migrations.maxPauseMs()).isBetween(1, 300);
  }

  @Test
  void deletesSupersededCheckpoints() {
    Scenario scenario = startScenario(true);

    scenario.getCluster().scale(6);
    simulation.runFor(Duration.ofSeconds(40));
    scenario.verifyCompletion();
    simulation.runFor(Duration.ofSeconds(30));

    // A round's bundle is unused from its upload until its commit.
    SimulatedCluster cluster = scenario.getCluster();
    assertThat(cluster.tryWaitUntil(() -> !cluster.hasUnusedBundle(), Duration.ofSeconds(1)))
        .isTrue();
  }

  @Test
  void keepsSecondWorkerForLogIfNoOtherNodeExists() {
    var config = new ClusterConfig(1, true, 4, 4, true, 1 << 20);
    var scenario = new Scenario(simulation, config, new HashChainWorkload());

    scenario.getCluster().scale(1);
    simulation.runFor(Duration.ofSeconds(30));

    assertThat(scenario.getCluster().findStatus().orElseThrow().nodes())
        .filteredOn(node -> node.state().equals("active"))
        .hasSize(2);
    scenario.verifyCompletion();
  }

  private Scenario startScenario(boolean isChainingEnabled) {
    var config = new ClusterConfig(1, false, 6, 6, isChainingEnabled, 1 << 20);
    var scenario = new Scenario(simulation, config, new WriteHeavyWorkload());
    simulation.runFor(Duration.ofSeconds(5));
    return scenario;
  }
}
