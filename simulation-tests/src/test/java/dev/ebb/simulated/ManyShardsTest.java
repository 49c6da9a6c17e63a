package dev.ebb.simulated;

import static dev.ebb.worker.WorkerEnvironment.MAX_CHECKPOINT_INTERVAL;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.control.ControlMessage;
import dev.ebb.simulated.cluster.ClusterConfig;
import dev.ebb.simulated.cluster.SimulatedCluster;
import dev.ebb.simulated.workload.HashChainWorkload;
import dev.ebb.simulation.Machine;
import dev.ebb.simulation.Simulation;
import java.time.Duration;
import java.util.HashSet;
import org.junit.jupiter.api.Test;

/** Workers with so many tasks that their periodic work is spread over ticks. */
class ManyShardsTest {
  private final Simulation simulation = new Simulation(Long.getLong("ebb.fuzzSeed", 1));

  @Test
  void allTasksGetStandbysAndSurviveAFailover() {
    var config =
        new ClusterConfig(
            1, false, 4, 400, true, 64 << 20, 3, 1, 1, 20, true, MAX_CHECKPOINT_INTERVAL);
    var scenario = new Scenario(simulation, config, new HashChainWorkload());
    SimulatedCluster cluster = scenario.getCluster();
    var tasksWithStandbys = new HashSet<>();
    simulation.observeMessages(
        sent -> {
          if (sent.message() instanceof ControlMessage.ReadyStandbys(var sources)) {
            sources.forEach(source -> tasksWithStandbys.add(source.task()));
          }
        });

    simulation.runFor(Duration.ofSeconds(45));
    assertThat(tasksWithStandbys)
        .hasSameSizeAs(cluster.readMetadata().getOwnerships().getRecords());

    Incarnation owner = cluster.readMetadata().getOwnerships().listLiveRoutes().getFirst().owner();
    cluster.getNode(owner.node()).stop(Machine::crash);
    simulation.runFor(Duration.ofSeconds(5));
    scenario.verifyCompletion();
  }
}
