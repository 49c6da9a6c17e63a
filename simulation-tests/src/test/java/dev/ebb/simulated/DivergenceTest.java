package dev.ebb.simulated;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.simulated.cluster.ClusterConfig;
import dev.ebb.simulated.cluster.SimulatedCluster;
import dev.ebb.simulated.cluster.SimulatedNode;
import dev.ebb.simulated.workload.NondeterministicWorkload;
import dev.ebb.simulation.Machine;
import dev.ebb.simulation.Simulation;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A replay that gives other outputs than the first run must stop its task, and say where. */
class DivergenceTest {
  private static final ClusterConfig CONFIG = new ClusterConfig(1, false, 4, 4, true, 1 << 20);

  @Test
  void stopsTaskWithNondeterministicStage() {
    var simulation = new Simulation(1);
    SimulatedCluster cluster =
        new Scenario(simulation, CONFIG, new NondeterministicWorkload()).getCluster();
    simulation.runFor(Duration.ofSeconds(6));

    for (SimulatedNode node : cluster.listNodes(SimulatedNode::isWorker)) {
      node.stop(Machine::crash);
      node.start();
    }

    cluster.waitForStatus("a task stops", status -> status.tasks().stopped() > 0);
    assertThat(cluster.findStatus().orElseThrow().waits())
        .anyMatch(reason -> reason.contains("stage 'impure'"));
  }

  /** Covers tasks that fall idle, and tasks that migrate, just after a nondeterministic output. */
  @ParameterizedTest(name = "seed {0}")
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void verifiesLastBlocksOfIdleTask(long seed) {
    new Scenario(new Simulation(seed), CONFIG, new NondeterministicWorkload())
        .verifyDivergenceIsDetected();
  }
}
