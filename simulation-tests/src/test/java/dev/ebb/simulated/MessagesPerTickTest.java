package dev.ebb.simulated;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.simulated.cluster.ClusterConfig;
import dev.ebb.simulated.cluster.TrafficMeter;
import dev.ebb.simulated.workload.ShuffleWorkload;
import dev.ebb.simulation.Simulation;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Counts an all-to-all shuffle's messages per log entry, which goes to two other replicas. */
class MessagesPerTickTest {
  @Test
  void sendsEachPeerOneMessage() {
    Map<String, Long> counts = countMessages(8);

    long messageCount =
        counts.get("HandoffMessage.Frame") + counts.getOrDefault("HandoffMessage.Ack", 0L);
    assertThat(Math.round(messageCount / countEntries(counts))).isBetween(1L, 7L);
  }

  @Test
  void sendsEachRelayNeighborOneBundle() {
    Map<String, Long> counts = countMessages(25);

    assertThat(Math.round(counts.get("RelayMessage.Bundle") / countEntries(counts)))
        .isBetween(1L, 8L);
  }

  private static double countEntries(Map<String, Long> counts) {
    return counts.get("AppendMessage.Append") / 2.0;
  }

  private static Map<String, Long> countMessages(int workerCount) {
    var simulation = new Simulation(1);
    simulation.setClockReadTime(Duration.ofNanos(10));
    var config =
        new ClusterConfig(
            1, false, workerCount, 2 * workerCount, true, 1 << 20, workerCount, 1, 0.5);
    var _ = new Scenario(simulation, config, new ShuffleWorkload(1000));
    simulation.runFor(Duration.ofSeconds(5));
    try (var meter = new TrafficMeter(simulation)) {
      simulation.runFor(Duration.ofSeconds(3));
      return meter.getCountsByType();
    }
  }
}
