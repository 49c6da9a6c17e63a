package dev.ebb.simulated;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.Message;
import dev.ebb.api.Stream;
import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.metadata.Segment;
import dev.ebb.coordinator.ClusterStatus;
import dev.ebb.coordinator.history.RecoveryReport;
import dev.ebb.coordinator.state.RecoveryProgress;
import dev.ebb.simulated.client.SimulatedClient;
import dev.ebb.simulated.cluster.ClusterConfig;
import dev.ebb.simulated.cluster.SimulatedCluster;
import dev.ebb.simulated.cluster.SimulatedNode;
import dev.ebb.simulated.workload.Event;
import dev.ebb.simulated.workload.HashChainWorkload;
import dev.ebb.simulated.workload.Workload;
import dev.ebb.simulation.Machine;
import dev.ebb.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** All coordinators lose all their disks, and with them their log replicas. */
class MetadataRecoveryTest {
  private final Simulation simulation = new Simulation(1);
  private SimulatedCluster cluster;
  private SimulatedClient client;
  private boolean isLossAccepted;

  @ParameterizedTest
  @CsvSource({"3, false", "5, false", "5, true"})
  void recoversEveryRecordFromTheLogsOfRunningWorkers(int finalWorkerCount, boolean isLostTwice) {
    startCluster(/* areCoordinatorsWorkers= */ false, 5);
    simulation.getObjectStore().setFailingConditionalWrites(true);
    cluster.scale(4);
    simulation.runFor(Duration.ofSeconds(15));
    cluster.scale(finalWorkerCount);
    SimulatedNode firstLeader = cluster.getLeader();
    cluster.waitForStatus(
        "the failing upload is reported",
        status -> status.waits().stream().anyMatch(wait -> wait.contains("upload the metadata")));
    cluster.waitUntil("the leader hands over", () -> !cluster.getLeader().equals(firstLeader));
    simulation.runFor(Duration.ofSeconds(5));
    loseCoordinators();
    if (isLostTwice) {
      cluster.waitUntil(
          "the snapshot is installed",
          () -> {
            Optional.ofNullable(cluster.getLeader().getCoordinator())
                .ifPresent(leader -> leader.recoverMetadata(/* acceptsLoss= */ false));
            return cluster.readMetadata().getRecovery().isPending();
          });
      loseCoordinators();
    }

    RecoveryReport report = cluster.recoverMetadata(/* acceptsLoss= */ false);

    assertThat(report.losses()).isEmpty();
    assertAllOutputsArrive();
  }

  @Test
  void namesTheMissingEntriesAndRunsNoTaskUntilTheirLossIsAccepted() {
    startCluster(/* areCoordinatorsWorkers= */ true, 3);
    client.setActiveKeyCount(0);
    cluster.waitUntil("all outputs arrive", client::isComplete);
    loseCoordinators();

    RecoveryReport report = cluster.recoverMetadata(/* acceptsLoss= */ false);

    assertThat(report.state()).isEqualTo(RecoveryReport.State.NEEDS_ACCEPTANCE);
    assertThat(report.losses())
        .hasSize(3)
        .allMatch(loss -> loss.matches(".*lacks the acknowledged entries \\d+ to \\d+.*task-.*"));
    simulation.runFor(Duration.ofSeconds(30));
    assertThat(cluster.findStatus().orElseThrow().tasks().running()).isZero();

    isLossAccepted = true;
    client.allowRestoreJump();
    assertThat(cluster.recoverMetadata(/* acceptsLoss= */ true).losses())
        .isEqualTo(report.losses());
    cluster.waitForStatus("all tasks run", ClusterStatus::isReady);
  }

  @Test
  void asksToAcceptTheLossOfALogThatCannotBeSealed() {
    startCluster(/* areCoordinatorsWorkers= */ false, 3);
    loseCoordinators();
    cluster.waitUntil(
        "the logs are adopted",
        () -> {
          Optional.ofNullable(cluster.getLeader().getCoordinator())
              .ifPresent(leader -> leader.recoverMetadata(/* acceptsLoss= */ false));
          RecoveryProgress progress = cluster.readMetadata().getRecovery().getProgress();
          return progress != null && progress.stage() == RecoveryProgress.Stage.READING_LOGS;
        });
    cluster.listNodes(SimulatedNode::isWorker).forEach(node -> node.stop(Machine::crash));

    assertThat(cluster.recoverMetadata(/* acceptsLoss= */ false).losses())
        .isNotEmpty()
        .allMatch(loss -> loss.contains("cannot be sealed"));
    assertThat(cluster.recoverMetadata(/* acceptsLoss= */ true).state())
        .isEqualTo(RecoveryReport.State.FINISHED);
  }

  @Test
  void ignoresTheFilesOfALogThatWasDeletedBeforeTheSnapshot() {
    startCluster(/* areCoordinatorsWorkers= */ false, 4);
    Incarnation writer = cluster.readMetadata().listLogs().getFirst().writer();
    cluster.getNode(writer.node()).stop(Machine::crash);
    cluster.waitUntil("its log is deleted", () -> cluster.readMetadata().getLog(writer) == null);
    simulation.runFor(Duration.ofSeconds(5));
    loseCoordinators();
    cluster.getNode(writer.node()).start();

    assertThat(cluster.recoverMetadata(/* acceptsLoss= */ false).losses()).isEmpty();
    assertThat(cluster.readMetadata().getRecovery().getProgress().writers())
        .isNotEmpty()
        .doesNotContain(writer);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void reportsAPossibleLossIfALogHasMovedToTheLostDisksAfterTheSnapshot(boolean isWriterDiskLost) {
    startCluster(/* areCoordinatorsWorkers= */ false, 4, /* minWorkerCount= */ 4);
    waitUntilNoSegmentIsOnACoordinator();
    List<SimulatedNode> workers = cluster.listNodes(SimulatedNode::isWorker);
    simulation.getObjectStore().setFailingConditionalWrites(true);
    for (SimulatedNode worker : workers) {
      worker.stop(Machine::crash);
      simulation.runFor(Duration.ofSeconds(5));
    }
    if (isWriterDiskLost) {
      workers.getLast().getMachine().wipeDisks();
    }
    loseCoordinators();
    workers.forEach(SimulatedNode::start);

    RecoveryReport report = cluster.recoverMetadata(/* acceptsLoss= */ false);

    if (isWriterDiskLost) {
      assertThat(report.state()).isEqualTo(RecoveryReport.State.NEEDS_ACCEPTANCE);
    } else {
      assertThat(report.losses()).isEmpty();
      assertAllOutputsArrive();
    }
  }

  @Test
  void reportsAPossibleLossIfALogHasBegunAfterTheSnapshot() {
    startCluster(/* areCoordinatorsWorkers= */ false, 3);
    SimulatedNode worker = cluster.listNodes(SimulatedNode::isWorker).getFirst();
    worker.stop(Machine::crash);
    cluster.waitUntil(
        "its log is sealed",
        () ->
            cluster.readMetadata().listLogs().stream()
                .noneMatch(log -> log.writer().node().equals(worker.getId()) && !log.isSealed()));
    simulation.runFor(Duration.ofSeconds(2));
    simulation.getObjectStore().setFailingConditionalWrites(true);
    worker.getMachine().wipeDisks();
    loseCoordinators();
    worker.start();

    assertThat(cluster.recoverMetadata(/* acceptsLoss= */ false).losses())
        .singleElement()
        .asString()
        .contains(worker + " has begun after the snapshot");
  }

  @Test
  void usesNoSegmentOnlyOnCoordinatorsThatTheSnapshotLacks() {
    startCluster(/* areCoordinatorsWorkers= */ false, 4, /* minWorkerCount= */ 4);
    waitUntilNoSegmentIsOnACoordinator();
    List<SimulatedNode> workers = cluster.listNodes(SimulatedNode::isWorker);
    simulation.getObjectStore().setFailingConditionalWrites(true);
    for (SimulatedNode worker : workers.subList(1, workers.size())) {
      worker.stop(Machine::crash);
      simulation.runFor(Duration.ofSeconds(5));
    }
    workers.getFirst().getLogDisk().setFull(true);
    simulation.runFor(Duration.ofSeconds(15));
    workers.getFirst().stop(Machine::crash);
    workers.getFirst().getLogDisk().setFull(false);
    loseCoordinators();
    workers.forEach(SimulatedNode::start);

    assertThat(cluster.recoverMetadata(/* acceptsLoss= */ false).losses()).isEmpty();
    assertAllOutputsArrive();
  }

  private void waitUntilNoSegmentIsOnACoordinator() {
    cluster.waitUntil(
        "no open segment is on a coordinator",
        () ->
            cluster.readMetadata().listLogs().stream()
                .flatMap(log -> log.segments().stream())
                .filter(Segment::isOpen)
                .flatMap(segment -> segment.replicas().stream())
                .noneMatch(replica -> cluster.getNode(replica.node()).isCoordinator()));
    simulation.runFor(Duration.ofSeconds(2));
  }

  private void assertAllOutputsArrive() {
    simulation.runFor(Duration.ofSeconds(15));
    client.setActiveKeyCount(0);
    cluster.waitUntil("all events are acknowledged", client::isFullyAcknowledged);
    cluster.waitUntil("all outputs arrive", client::isComplete);
    cluster.waitUntil("all outputs can be read again", client.startConsumers());
  }

  private void startCluster(boolean areCoordinatorsWorkers, int workerCount) {
    startCluster(areCoordinatorsWorkers, workerCount, 3);
  }

  private void startCluster(boolean areCoordinatorsWorkers, int workerCount, int minWorkerCount) {
    var hashChain = new HashChainWorkload();
    var workload =
        new Workload() {
          @Override
          public void defineStages(Stream<Event> events) {
            hashChain.defineStages(events);
          }

          @Override
          public void verifyOutput(String topic, Message message) {

            if (!isLossAccepted) {
              hashChain.verifyOutput(topic, message);
            }
          }

          @Override
          public boolean isComplete(int[] sentCounts) {
            return hashChain.isComplete(sentCounts);
          }
        };
    var config =
        new ClusterConfig(
            3, areCoordinatorsWorkers, workerCount, 6, true, 1 << 20, minWorkerCount, 1, 1);
    cluster = new SimulatedCluster(simulation, config, workload.createPipeline());
    client = new SimulatedClient(cluster, workload);
    simulation.runFor(Duration.ofSeconds(9));
  }

  private void loseCoordinators() {
    List<SimulatedNode> coordinators = cluster.listNodes(SimulatedNode::isCoordinator);
    for (SimulatedNode node : coordinators) {
      node.stop(Machine::crash);
      node.getMachine().wipeDisks();
    }
    cluster.loseMetadata();
    simulation.getObjectStore().setFailingConditionalWrites(false);
    simulation.runFor(Duration.ofSeconds(5));
    coordinators.forEach(SimulatedNode::start);
  }
}
