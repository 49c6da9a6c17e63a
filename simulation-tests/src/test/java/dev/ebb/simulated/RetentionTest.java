package dev.ebb.simulated;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.Message;
import dev.ebb.api.Pipeline;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codecs;
import dev.ebb.cluster.catalog.CatalogChange;
import dev.ebb.simulated.cluster.ClusterConfig;
import dev.ebb.simulated.cluster.SimulatedCluster;
import dev.ebb.simulated.cluster.SimulatedNode;
import dev.ebb.simulation.Machine;
import dev.ebb.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Retention deletes outside the log, which must not disturb a replay or a migration. */
class RetentionTest {
  private static final int RECORD_BYTES = 4 << 10;

  @Test
  void boundsTheStateThroughCrashesAndMigrations() {
    var pipeline = new Pipeline();
    pipeline
        .readFrom("numbers")
        .map("parse", NumberClient::toNumber, Codecs.LONG)
        .sinkTo(
            "output",
            number ->
                new Message(
                    Bytes.wrap(new byte[RECORD_BYTES]), NumberClient.toMessage(number).value()));
    var simulation = new Simulation(1);
    var cluster =
        new SimulatedCluster(
            simulation, new ClusterConfig(1, false, 3, 4, true, 1 << 20), pipeline);
    var client = new NumberClient(cluster);
    List<SimulatedNode> workers = cluster.listNodes(SimulatedNode::isWorker);
    workers
        .getFirst()
        .call(
            service -> {
              var _ =
                  service
                      .getCatalog()
                      .changeCatalog(
                          new CatalogChange.ConfigureTopic("output", null, 15_000L, null, null));
            });

    for (int round = 0; round < 12; round++) {
      cluster.scale(2 + round % 2);
      simulation.runFor(Duration.ofSeconds(13));
      SimulatedNode victim = workers.get(round % workers.size());
      victim.stop(Machine::crash);
      victim.start();
      simulation.runFor(Duration.ofSeconds(7));
    }
    client.stopProducing();
    simulation.runFor(Duration.ofSeconds(5));

    assertThat(client.listReceived("output", 0))
        .doesNotHaveDuplicates()
        .containsAll(client.acknowledged);
    assertThat(cluster.findStatus().orElseThrow().stateBytes())
        .isLessThan((long) RECORD_BYTES * client.acknowledged.size() / 2);
  }
}
