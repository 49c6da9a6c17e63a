package dev.ebb.simulated;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.Pipeline;
import dev.ebb.simulated.cluster.ClusterConfig;
import dev.ebb.simulated.cluster.SimulatedCluster;
import dev.ebb.simulation.Simulation;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class RestoredInputTest {
  @Test
  void processesRecordsOfAnInputThatARollbackHasJustAddedAgain() {
    var simulation = new Simulation(1);
    var config = new ClusterConfig(1, false, 3, 12, true, 1 << 20);
    var cluster = new SimulatedCluster(simulation, config, createPipeline("others", "numbers"));
    var client = new NumberClient(cluster);
    client.stopProducing();
    cluster.deployPipeline(_ -> createPipeline("others"), /* mayChangeKeys= */ true);
    cluster.waitForStatus("version 2 is current", status -> status.pipeline().version() == 2);
    cluster.waitForDeploy();

    cluster.deployPipeline(_ -> createPipeline("others", "numbers"), /* mayChangeKeys= */ true);
    cluster.waitForStatus("version 3 is current", status -> status.pipeline().version() == 3);
    client.resumeProducing();
    cluster.waitForDeploy();
    client.stopProducing();
    simulation.runFor(Duration.ofSeconds(2));

    assertThat(client.listReceived(Pipeline.DEAD_LETTER_TOPIC, 0)).isEmpty();
    assertThat(client.listReceived("copied-numbers", 0)).isNotEmpty();
  }

  private static Pipeline createPipeline(String... topics) {
    var pipeline = new Pipeline();
    for (String topic : topics) {
      pipeline.readFrom(topic).sinkTo("copied-" + topic, message -> message);
    }
    return pipeline;
  }
}
