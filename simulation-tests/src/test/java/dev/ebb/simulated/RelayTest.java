package dev.ebb.simulated;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.simulated.client.SimulatedClient;
import dev.ebb.simulated.cluster.ClusterConfig;
import dev.ebb.simulated.cluster.SimulatedCluster;
import dev.ebb.simulated.cluster.SimulatedNode;
import dev.ebb.simulated.cluster.TrafficMeter;
import dev.ebb.simulated.fault.Faults;
import dev.ebb.simulated.workload.HashChainWorkload;
import dev.ebb.simulated.workload.ShuffleWorkload;
import dev.ebb.simulated.workload.Workload;
import dev.ebb.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class RelayTest {
  private final Simulation simulation = new Simulation(1);

  @Test
  void smallClusterSendsDirectly() {
    startScenario(12, 1, new ShuffleWorkload(500));
    try (var meter = new TrafficMeter(simulation)) {
      simulation.runFor(Duration.ofSeconds(3));
      assertThat(meter.getCountsByType())
          .containsKey("HandoffMessage.Frame")
          .doesNotContainKey("RelayMessage.Bundle");
    }
  }

  @Test
  void allToAllShuffleKeepsToTheGrid() {
    Scenario scenario = startScenario(36, 1, new ShuffleWorkload(1000));
    // The direct connections of the first seconds close after their last receipts.
    simulation.runFor(Duration.ofSeconds(5));
    try (var meter = new TrafficMeter(simulation)) {
      simulation.runFor(Duration.ofSeconds(1));
      assertThat(meter.getMaxHandoffPeerCount()).isEqualTo(10);
    }
    scenario.verifyCompletion();
  }

  /** The leader fences nobody here, so only the senders' own timeouts can find another path. */
  @Test
  void framesBypassASlowLink() {
    var workload = new HashChainWorkload();
    var cluster = new SimulatedCluster(simulation, createConfig(9, 0), workload.createPipeline());
    var client = new SimulatedClient(cluster, workload);
    simulation.runFor(Duration.ofSeconds(4));
    List<SimulatedNode> workers = cluster.listNodes(SimulatedNode::isWorker);
    // These two share a column, and neither keeps a replica of the other's log.
    List<SimulatedNode> pair = List.of(workers.get(0), workers.get(6));
    new Faults(cluster).blockLinks(pair, pair, Duration.ofSeconds(2));
    simulation.runFor(Duration.ofSeconds(2));
    client.setActiveKeyCount(0);
    assertThat(cluster.tryWaitUntil(client::isComplete, Duration.ofSeconds(2))).isTrue();
  }

  private Scenario startScenario(int workerCount, double thresholdScale, Workload workload) {
    simulation.setClockReadTime(Duration.ofNanos(10));
    return new Scenario(simulation, createConfig(workerCount, thresholdScale), workload);
  }

  private static ClusterConfig createConfig(int workerCount, double thresholdScale) {
    return new ClusterConfig(
        1, false, workerCount, 2 * workerCount, true, 1 << 20, workerCount, 1, thresholdScale);
  }
}
