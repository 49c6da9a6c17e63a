package dev.ebb.simulated;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.Pipeline;
import dev.ebb.coordinator.ClusterStatus;
import dev.ebb.simulated.cluster.ClusterConfig;
import dev.ebb.simulated.cluster.SimulatedCluster;
import dev.ebb.simulation.Simulation;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** A candidate that stayed in the metadata would end each restarted worker again. */
class OversizedVersionTest {
  @Test
  void dropsAVersionWhoseDefinitionExhaustsTheHeap() {
    var simulation = new Simulation(1);
    var pipeline = new Pipeline();
    pipeline.readFrom("numbers").sinkTo("results", message -> message);
    var cluster =
        new SimulatedCluster(
            simulation, new ClusterConfig(1, false, 3, 4, true, 1 << 20), pipeline);
    simulation.runFor(Duration.ofSeconds(2));
    var isDrafted = new AtomicBoolean();

    cluster.deployPipeline(
        _ -> {
          if (isDrafted.getAndSet(true)) {
            throw new OutOfMemoryError("Java heap space");
          }
          return pipeline;
        });
    simulation.runFor(Duration.ofSeconds(2));

    ClusterStatus.Pipeline status = cluster.findStatus().orElseThrow().pipeline();
    assertThat(status.version()).isEqualTo(1);
    assertThat(status.failure()).contains("cannot load version 2", "OutOfMemoryError");
  }
}
