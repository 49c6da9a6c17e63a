package dev.ebb.simulated;

import static dev.ebb.worker.WorkerEnvironment.MAX_CHECKPOINT_INTERVAL;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.simulated.client.SimulatedClient;
import dev.ebb.simulated.cluster.ClusterConfig;
import dev.ebb.simulated.cluster.SimulatedCluster;
import dev.ebb.simulated.cluster.SimulatedNode;
import dev.ebb.simulated.workload.Event;
import dev.ebb.simulated.workload.HashChainWorkload;
import dev.ebb.simulated.workload.Workload;
import dev.ebb.simulated.workload.WriteHeavyWorkload;
import dev.ebb.simulation.Simulation;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Plants the causes of latency that a test with real processes cannot. */
class DiagnosisTest {
  private Simulation simulation = new Simulation(1);
  private SimulatedCluster cluster;
  private SimulatedClient client;
  private SimulatedNode owner;

  @Test
  void namesTheReplicaWithASlowDisk() {
    startCluster(new HashChainWorkload(), 8 << 20);

    owner.getMachine().delayIo(Duration.ofMillis(600));

    assertThat(awaitDiagnosis()).contains("commit on " + owner.getId());
  }

  /** Traces are samples, so a run can have none of the few late outputs. */
  @Test
  void namesAColdRead() {
    int tracedCount = 0;
    for (int seed = 1; seed <= 8; seed++) {
      simulation = new Simulation(seed);
      String diagnosis = diagnoseColdRead();

      assertThat(diagnosis)
          .containsPattern("(state_read|untraced) on " + owner.getId() + ", cause cold_state;");
      if (seed == 1) {
        assertThat(diagnosis).contains("state_read on " + owner.getId() + ", cause cold_state;");
      }
      tracedCount += diagnosis.contains("state_read on ") ? 1 : 0;
    }
    assertThat(tracedCount).isGreaterThanOrEqualTo(5);
  }

  private String diagnoseColdRead() {
    startCluster(new WriteHeavyWorkload(), 128 << 10);
    client.setActiveKeyCount(0);
    simulation.runFor(MAX_CHECKPOINT_INTERVAL.multipliedBy(3)); // Uploads every run.
    owner.getStateDisk().corruptFiles(1_000, /* probability= */ 1, simulation.getRandom());

    simulation.getObjectStore().setAvailable(false);
    client.setActiveKeyCount(Event.KEY_COUNT);
    simulation.runFor(Duration.ofSeconds(1));
    simulation.getObjectStore().setAvailable(true);
    return awaitDiagnosis();
  }

  private void startCluster(Workload workload, long cacheBytes) {
    var config = new ClusterConfig(3, true, 3, 4, true, cacheBytes);
    cluster = new SimulatedCluster(simulation, config, workload.createPipeline());
    client = new SimulatedClient(cluster, workload);
    simulation.runFor(Duration.ofSeconds(22));
    owner =
        cluster.getNode(
            cluster.readMetadata().getOwnerships().listLiveRoutes().getFirst().owner().node());
  }

  private String awaitDiagnosis() {
    int earlierCount = cluster.findStatus().orElseThrow().lateWindows().size();
    cluster.waitForStatus("a window is late", status -> status.lateWindows().size() > earlierCount);
    return cluster.findStatus().orElseThrow().lateWindows().getLast().describeDiagnosis();
  }
}
