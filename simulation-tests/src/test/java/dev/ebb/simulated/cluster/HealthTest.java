package dev.ebb.simulated.cluster;

import static dev.ebb.worker.WorkerEnvironment.MAX_CHECKPOINT_INTERVAL;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.coordinator.ClusterStatus;
import dev.ebb.coordinator.Health;
import dev.ebb.coordinator.latency.LateWindow;
import dev.ebb.coordinator.timeline.Event;
import dev.ebb.simulated.client.SimulatedClient;
import dev.ebb.simulated.fault.Faults;
import dev.ebb.simulated.workload.HashChainWorkload;
import dev.ebb.simulation.Machine;
import dev.ebb.simulation.Simulation;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What the status and the history say about faults. */
class HealthTest {
  private final Simulation simulation = new Simulation(1);
  private final HashChainWorkload workload = new HashChainWorkload();
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          simulation, new ClusterConfig(3, true, 4, 4, true, 1 << 20), workload.createPipeline());

  @BeforeEach
  void startCluster() {
    simulation.runFor(Duration.ofSeconds(20));
    assertThat(getHealth().state()).isEqualTo("healthy");
  }

  @Test
  void namesAStoreOutageOfAnIdleClusterWhileItLasts() {
    simulation.getObjectStore().setAvailable(false);
    simulation.runFor(Duration.ofSeconds(15));
    assertThat(getHealth().reason()).contains("waits for the object store");

    simulation.getObjectStore().setAvailable(true);
    simulation.runFor(Duration.ofSeconds(45));
    assertThat(getHealth().state()).isEqualTo("healthy");
  }

  @Test
  void namesAWorkerThatCannotUpload() {
    var _ = new SimulatedClient(cluster, workload);
    simulation.getObjectStore().setAvailable(false);
    simulation.runFor(Duration.ofSeconds(20));
    assertThat(getHealth().reason()).contains("waits for the object store");

    // A worker may upload nothing before its next checkpoint.
    simulation.runFor(MAX_CHECKPOINT_INTERVAL.minusSeconds(10));
    assertThat(cluster.findStatus().orElseThrow().waits())
        .anyMatch(
            wait -> wait.matches("node-\\d+ waits for the object store.*upload has failed.*"));
  }

  @ParameterizedTest
  @CsvSource({"1, 0", "2, 1", "3, 1"})
  void recordsALostQuorumButNoElection(int pausedCount, int expectedCount) {
    SimulatedNode leader = cluster.getLeader();
    cluster.listNodes(SimulatedNode::isCoordinator).stream()
        .sorted(Comparator.comparing(node -> !node.equals(leader)))
        .limit(pausedCount)
        .forEach(node -> new Faults(cluster).pauseNode(node, Duration.ofSeconds(30)));
    simulation.runFor(Duration.ofSeconds(60));

    assertThat(readEvents())
        .filteredOn(event -> event.description().matches(".* no quorum for about 3\\d s.*"))
        .hasSize(expectedCount);
  }

  @Test
  void recordsNoFailureForARestartOfAllNodes() {
    cluster.listNodes(_ -> true).forEach(node -> node.stop(Machine::crash));
    simulation.runFor(Duration.ofSeconds(5));
    cluster.listNodes(_ -> true).forEach(SimulatedNode::start);
    simulation.runFor(Duration.ofSeconds(30));

    assertThat(readEvents()).map(Event::kind).contains("restart").doesNotContain("failure");
  }

  @Test
  void followsAFailedLeaderUntilItReturns() {
    SimulatedNode leader = cluster.getLeader();
    leader.stop(Machine::crash);
    cluster.waitForStatus("a new leader serves", ClusterStatus::isLeader);
    assertThat(cluster.findStatus().orElseThrow().nodes())
        .noneMatch(node -> node.id() == leader.getId().value() && node.state().equals("active"));
    simulation.runFor(Duration.ofMinutes(2));
    assertThat(getHealth().state()).isEqualTo("degraded");

    leader.start();
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(readEvents())
        .filteredOn(event -> event.kind().equals("recovery"))
        .map(Event::description)
        .containsExactly("all tasks run", leader.getId() + " joined again");
  }

  @Test
  void blamesAFailedLeaderForItsLateWindow() {
    var _ = new SimulatedClient(cluster, workload);
    simulation.runFor(Duration.ofSeconds(2));
    cluster.getLeader().getMachine().pause();
    simulation.runFor(Duration.ofSeconds(20));

    assertThat(cluster.findStatus().orElseThrow().lateWindows())
        .map(LateWindow::cause)
        .startsWith("failover");
  }

  @Test
  void recordsAFailureOnceIfItsLeaderFailsRightAfterIt() {
    SimulatedNode worker = activateWorker();
    SimulatedNode leader = cluster.getLeader();
    worker.stop(Machine::crash);
    cluster.waitUntil(
        "the worker is fenced",
        () -> cluster.readMetadata().getMembership().getActiveWorker(worker.getId()) == null);
    simulation.getObjectStore().setAvailable(false);
    simulation.runFor(Duration.ofMillis(400));
    leader.stop(Machine::crash);
    simulation.getObjectStore().setAvailable(true);
    simulation.runFor(Duration.ofSeconds(20));

    assertThat(listFailedNodes())
        .containsExactly(worker.getId().toString(), leader.getId().toString());
  }

  @Test
  void repeatsNoStoredFailureAfterAnElection() {
    SimulatedNode worker = activateWorker();
    worker.stop(Machine::crash);
    simulation.runFor(Duration.ofSeconds(10));
    SimulatedNode leader = cluster.getLeader();
    leader.stop(Machine::crash);
    simulation.runFor(Duration.ofSeconds(20));

    assertThat(listFailedNodes())
        .containsExactly(worker.getId().toString(), leader.getId().toString());
  }

  /** Returns an active worker that is no coordinator. */
  private SimulatedNode activateWorker() {
    cluster.scale(4);
    simulation.runFor(Duration.ofSeconds(20));
    return cluster.listNodes(node -> !node.isCoordinator()).getFirst();
  }

  private List<String> listFailedNodes() {
    return readEvents().stream()
        .filter(event -> event.kind().equals("failure"))
        .map(event -> event.description().split(" ", 2)[0])
        .toList();
  }

  private Health getHealth() {
    return simulation
        .await(cluster.getLeader().getCoordinator().getOverview(/* includesKeys= */ false))
        .orElseThrow()
        .health();
  }

  private List<Event> readEvents() {
    long nowMs = cluster.getLoop().getWallTimeMs();
    return simulation
        .await(cluster.getLeader().getCoordinator().readHistory(nowMs - 600_000, nowMs))
        .events();
  }
}
