package dev.ebb.simulated;

import static dev.ebb.worker.WorkerEnvironment.MAX_CHECKPOINT_INTERVAL;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.simulated.client.SimulatedClient;
import dev.ebb.simulated.cluster.ClusterConfig;
import dev.ebb.simulated.cluster.SimulatedCluster;
import dev.ebb.simulated.cluster.SimulatedNode;
import dev.ebb.simulated.fault.Faults;
import dev.ebb.simulated.fault.MigrationStep;
import dev.ebb.simulated.workload.Event;
import dev.ebb.simulated.workload.WriteHeavyWorkload;
import dev.ebb.simulation.Simulation;
import java.time.Duration;
import java.util.HashSet;
import org.junit.jupiter.api.Test;

/** Fixed cases for state that is many times larger than the cache. */
class StateFaultTest {
  private static final Duration OUTPUT_TIMEOUT = Duration.ofSeconds(2);

  private final Simulation simulation = new Simulation(1);
  private final WriteHeavyWorkload workload = new WriteHeavyWorkload();
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          simulation,
          new ClusterConfig(3, false, 4, 4, true, 128 << 10),
          workload.createPipeline());
  private final SimulatedClient client = new SimulatedClient(cluster, workload);

  @Test
  void taskKeepsWritingWhileItsMigrationTargetIsSilent() {
    simulation.runFor(Duration.ofSeconds(5));
    cluster.scale(4);
    MigrationStep.Migration migration = MigrationStep.OFFER.runUntilReached(cluster).orElseThrow();
    migration.target().getMachine().pause();

    assertThat(tryProcessEvents(Duration.ofSeconds(6))).isTrue();
  }

  @Test
  void taskTakesCheckpointsDuringAStalledMigrationWhoseAbortIsReported() {
    simulation.runFor(Duration.ofSeconds(5));
    cluster.scale(4);
    MigrationStep.Migration migration = MigrationStep.OFFER.runUntilReached(cluster).orElseThrow();
    // The target stays a member, but cannot open the task's runs.
    migration.target().getMachine().delayIo(Duration.ofDays(100));

    var checkpoints = new HashSet<String>();
    String expectedWait =
        "the move of " + migration.task() + " .* the deadline has passed, in state OFFERING";
    cluster.waitForStatus(
        "the abort is reported",
        status -> {
          checkpoints.add(
              cluster.readMetadata().getOwnerships().getRecord(migration.task()).checkpoint());
          return status.waits().stream().anyMatch(wait -> wait.matches(expectedWait));
        });

    assertThat(checkpoints).hasSizeGreaterThan(2);
  }

  @Test
  void corruptUploadedRunsAreReadRemotelyDuringACoordinatorOutage() {
    assertThat(tryProcessEvents(Duration.ofSeconds(20))).isTrue();
    // Two rounds of checkpoints upload every run, including those of the last merges.
    simulation.runFor(MAX_CHECKPOINT_INTERVAL.multipliedBy(3));
    var faults = new Faults(cluster);
    for (SimulatedNode node : cluster.listNodes(SimulatedNode::isCoordinator)) {
      faults.crashNode(node, Faults.UNTIL_REPAIRED);
    }
    for (SimulatedNode node : cluster.listNodes(SimulatedNode::isWorker)) {
      for (int round = 0; round < 8; round++) {
        node.getStateDisk().corruptFiles(16, simulation.getRandom());
      }
    }

    simulation.getObjectStore().setAvailable(false);
    assertThat(tryProcessEvents(Duration.ofSeconds(2))).as("needs no corrupt block").isFalse();
    simulation.getObjectStore().setAvailable(true);

    assertThat(tryProcessEvents(Duration.ofSeconds(10))).isTrue();
  }

  /** Sends events for {@code duration}, and returns whether all their outputs follow promptly. */
  private boolean tryProcessEvents(Duration duration) {
    client.setActiveKeyCount(Event.KEY_COUNT);
    simulation.runFor(duration);
    client.setActiveKeyCount(0);
    return cluster.tryWaitUntil(client::isComplete, OUTPUT_TIMEOUT);
  }
}
