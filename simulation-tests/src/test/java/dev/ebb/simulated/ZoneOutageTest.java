package dev.ebb.simulated;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.cluster.metadata.LogMetadata;
import dev.ebb.simulated.client.SimulatedClient;
import dev.ebb.simulated.cluster.ClusterConfig;
import dev.ebb.simulated.cluster.SimulatedCluster;
import dev.ebb.simulated.cluster.SimulatedNode;
import dev.ebb.simulated.fault.Faults;
import dev.ebb.simulated.workload.HashChainWorkload;
import dev.ebb.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ZoneOutageTest {
  private static final int ZONE_COUNT = 3;

  @ParameterizedTest
  @CsvSource({"0, 1", "1, 0", "2, 1"})
  void twoZonesFinishAllWorkWhileTheThirdIsCutOff(int zoneIndex, double relayThresholdScale) {
    var simulation = new Simulation(zoneIndex);
    var workload = new HashChainWorkload();
    var config =
        new ClusterConfig(3, false, 9, 9, true, 1 << 20, 9, ZONE_COUNT, relayThresholdScale);
    var cluster = new SimulatedCluster(simulation, config, workload.createPipeline());
    var client = new SimulatedClient(cluster, workload);
    var faults = new Faults(cluster);
    for (SimulatedNode node : cluster.listNodes(_ -> true)) {
      List<SimulatedNode> remoteNodes =
          cluster.listNodes(peer -> !peer.getZone().equals(node.getZone()));
      faults.delayLinks(List.of(node), remoteNodes, Duration.ofMillis(2), Faults.UNTIL_REPAIRED);
    }
    simulation.runFor(Duration.ofSeconds(8));
    assertThat(cluster.readMetadata().listLogs())
        .flatMap(LogMetadata::segments)
        .isNotEmpty()
        .allSatisfy(
            segment ->
                assertThat(
                        segment.replicas().stream()
                            .map(replica -> cluster.getNode(replica.node()).getZone())
                            .distinct())
                    .hasSize(2));

    String zone = "zone-" + zoneIndex;
    List<SimulatedNode> inside = cluster.listNodes(node -> node.getZone().equals(zone));
    List<SimulatedNode> outside = cluster.listNodes(node -> !node.getZone().equals(zone));
    faults.blockLinks(inside, outside, Faults.UNTIL_REPAIRED);
    faults.blockLinks(outside, inside, Faults.UNTIL_REPAIRED);
    simulation.runFor(Duration.ofSeconds(8));
    client.setActiveKeyCount(0);
    cluster.waitUntil("all outputs arrive without " + zone, client::isComplete);
    cluster.waitUntil("all outputs can be read again", client.startConsumers());
  }
}
