package dev.ebb.simulated;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.cluster.control.Route;
import dev.ebb.simulated.client.SimulatedClient;
import dev.ebb.simulated.cluster.ClusterConfig;
import dev.ebb.simulated.cluster.SimulatedCluster;
import dev.ebb.simulated.cluster.TrafficMeter;
import dev.ebb.simulated.workload.HashChainWorkload;
import dev.ebb.simulated.workload.ShuffleWorkload;
import dev.ebb.simulated.workload.Workload;
import dev.ebb.simulation.Simulation;
import java.time.Duration;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

class RelayTest {
  private final Simulation simulation = new Simulation(1);

  @Test
  void smallClusterSendsDirectly() {
    startScenario(12, new ShuffleWorkload(500));
    try (var meter = new TrafficMeter(simulation)) {
      simulation.runFor(Duration.ofSeconds(3));
      assertThat(meter.getCountsByType())
          .containsKey("HandoffMessage.Frame")
          .doesNotContainKey("RelayMessage.Bundle");
    }
  }

  @Test
  void allToAllShuffleKeepsToTheGrid() {
    Scenario scenario = startScenario(36, new ShuffleWorkload(1000));
    // The direct connections of the first seconds close after their last acks.
    simulation.runFor(Duration.ofSeconds(5));
    try (var meter = new TrafficMeter(simulation)) {
      simulation.runFor(Duration.ofSeconds(1));
      assertThat(meter.getMaxHandoffPeerCount()).isEqualTo(10);
    }
    scenario.verifyCompletion();
  }

  /** The outputs must arrive before the leader fences the relay, which takes 3 s. */
  @Test
  void framesBypassAPausedRelay() {
    var workload = new HashChainWorkload();
    var config = new ClusterConfig(1, false, 16, 3, true, 1 << 20, 16, 1, 0);
    var cluster = new SimulatedCluster(simulation, config, workload.createPipeline());
    var client = new SimulatedClient(cluster, workload);
    simulation.runFor(Duration.ofSeconds(4));
    var relays = new TreeSet<String>();
    simulation.observeMessages(
        transmission -> {
          if (transmission.message().getClass().getSimpleName().equals("Bundle")) {
            relays.add(transmission.sourceHost());
          }
        });
    simulation.runFor(Duration.ofSeconds(1));
    for (Route route : cluster.readMetadata().getOwnerships().listRoutes()) {
      relays.remove(cluster.getNode(route.owner().node()).getMachine().getHost());
    }
    assertThat(relays).as("the relays that own no task").isNotEmpty();
    cluster
        .listNodes(node -> node.getMachine().getHost().equals(relays.first()))
        .getFirst()
        .getMachine()
        .pause();
    simulation.runFor(Duration.ofMillis(500));
    client.setActiveKeyCount(0);
    assertThat(cluster.tryWaitUntil(client::isComplete, Duration.ofSeconds(2))).isTrue();
  }

  private Scenario startScenario(int workerCount, Workload workload) {
    simulation.setClockReadTime(Duration.ofNanos(10));
    var config =
        new ClusterConfig(
            1, false, workerCount, 2 * workerCount, true, 1 << 20, workerCount, 1, 0.5);
    return new Scenario(simulation, config, workload);
  }
}
