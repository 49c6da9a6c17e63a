package dev.ebb.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ebb.cluster.metadata.Member;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ScalingTest {
  @Test
  void staysReadyDuringAScaleOut() {
    var cluster = new TestCluster(1, 1, false);
    cluster.waitForWorkers(1);

    cluster.scale(3);

    ClusterStatus status =
        cluster.waitForStatus(
            90,
            each -> !each.isReady() || each.migrations().completed() >= TestCluster.TASK_COUNT / 2);
    assertThat(status.isReady()).isTrue();
  }

  @Test
  void firstStartWaitsForMinWorkers() {
    var cluster = new TestCluster(1, 2, true);
    cluster.startNode(3);
    cluster.runForMillis(30_000);
    assertThat(cluster.getStatus().tasks().unassigned()).isEqualTo(TestCluster.TASK_COUNT);
    cluster.startNode(4);
    ClusterStatus status = cluster.waitForWorkers(2);
    assertThat(status.migrations().completed()).isZero();
    assertThat(status.inputRate()).isEqualTo(100.0 * TestCluster.TASK_COUNT);
    assertThat(status.stateBytes()).isEqualTo(1000L * TestCluster.TASK_COUNT);
  }

  @Test
  void firstStartWaitsWhileFurtherWorkersJoinByThemselves() {
    var cluster = new TestCluster(1, 1, 8, false);
    for (int id = 3; id < 9; id++) {
      cluster.startNode(id);
      cluster.runForMillis(id == 3 ? 0 : 1000);
    }

    ClusterStatus status = cluster.waitForStatus(5, each -> each.tasks().unassigned() == 0);

    assertThat(status.migrations().completed()).isZero();
    assertThat(status.nodes()).filteredOn(node -> node.tasks() > 0).hasSize(6);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void scalesOutAndInWithBoundedMigrations(long seed) {
    var cluster = new TestCluster(seed, 1, false);
    cluster.waitForWorkers(1);
    FakeNode source = cluster.getNode(3);
    source.abortsRemaining = 4;
    cluster.scale(4);
    cluster.waitForWorkers(4);
    cluster.waitForStatus(90, each -> each.migrations().completed() == 18);
    // One source has at most four moves in progress.
    assertThat(source.maxOutgoingCount).isEqualTo(4);

    cluster.scale(2);
    ClusterStatus status = cluster.waitForWorkers(2);
    assertThat(cluster.listRunningWorkers()).hasSize(2);
    assertThat(status.migrations().completed()).isEqualTo(18 + 12);
    assertThat(status.migrations().maxPauseMs()).isEqualTo(17);
  }

  @Test
  void migratesToAWorkerOnlyAfterItsFirstReport() {
    var cluster = new TestCluster(1, 1, true);
    cluster.startNode(3);
    cluster.waitForWorkers(1);
    cluster.startNode(4);
    cluster.getNode(4).isReporting = false;

    cluster.scale(2);
    cluster.runForMillis(15_000);
    assertThat(cluster.getNode(4).client.getSelf().status()).isEqualTo(Member.Status.ACTIVE);
    assertThat(cluster.getNode(3).maxOutgoingCount).isZero();

    cluster.getNode(4).isReporting = true;
    cluster.waitForWorkers(2);
  }

  @Test
  void repeatsIgnoredMigrationRequests() {
    var cluster = new TestCluster(1, 1, false);
    cluster.waitForWorkers(1);
    cluster.getNode(3).isIgnoringMigrations = true;
    cluster.scale(2);
    cluster.waitForStatus(30, status -> status.migrations().inProgress() > 0);
    cluster.runForMillis(3000);
    cluster.getNode(3).isIgnoringMigrations = false;
    cluster.waitForStatus(2, status -> status.migrations().completed() > 0);
  }

  @Test
  void electionDuringScaleOutKeepsThePolicyAndStartsNoExtraWorker() {
    var cluster = new TestCluster(1, 1, false);
    cluster.waitForWorkers(1);
    cluster.scale(3);
    cluster.waitForStatus(5, status -> status.workers() == 3);
    assertThat(cluster.listRunningWorkers()).containsExactly(3);
    cluster.electLeader(1);
    assertThat(cluster.waitForWorkers(3).fixedWorkerCount()).isEqualTo(3);
    cluster.runForMillis(90_000);
    assertThat(cluster.listRunningWorkers()).containsExactly(3, 4, 5);
  }

  @Test
  void restartedWorkerIsNotReplaced() {
    var cluster = new TestCluster(1, 2, false);
    cluster.waitForWorkers(2);
    cluster.stopNode(4);
    cluster.runForMillis(30_000);
    cluster.waitForWorkers(2);
    assertThat(cluster.listRunningWorkers()).containsExactly(3, 4);
  }

  @Test
  void lostWorkerIsReplacedAndReturnsAsAStandby() {
    var cluster = new TestCluster(1, 2, true);
    IntStream.of(3, 4).forEach(cluster::startNode);
    cluster.waitForWorkers(2);
    cluster.startNode(5);
    cluster.stopNode(4);
    cluster.runForMillis(1000);
    cluster.waitForWorkers(2);
    cluster.startNode(4);
    cluster.runForMillis(5000);
    assertThat(cluster.getNode(4).client.getSelf().status()).isEqualTo(Member.Status.STANDBY);
  }

  @Test
  void releasedStandbyWorksAgain() {
    var cluster = new TestCluster(1, 2, true);
    IntStream.of(3, 4).forEach(cluster::startNode);
    cluster.waitForWorkers(2);
    cluster.scale(1);
    cluster.waitForWorkers(1);
    cluster.runForMillis(100);
    int releasedId = cluster.getNode(3).isFenced ? 3 : 4;
    cluster.restartNode(releasedId);
    cluster.runForMillis(5000);
    assertThat(cluster.getStatus().workers()).isEqualTo(1);
    cluster.scale(2);
    cluster.waitForWorkers(2);
  }

  @Test
  void drainWaitsForCheckpointsAndCanBeCancelled() {
    var cluster = new TestCluster(1, 2, false);
    cluster.waitForWorkers(2);
    List<FakeNode> workers = List.of(cluster.getNode(3), cluster.getNode(4));
    workers.forEach(worker -> worker.isCheckpointing = false);
    cluster.runForMillis(2000);
    cluster.scale(1);
    cluster.runForMillis(30_000);
    assertThat(cluster.getStatus().waits()).anyMatch(wait -> wait.contains("not checkpointed"));
    cluster.scale(2);
    cluster.waitForWorkers(2);
    assertThat(cluster.listRunningWorkers()).containsExactly(3, 4);
    assertThat(workers).noneMatch(worker -> worker.isFenced);
  }

  @Test
  void refusesAWorkerCountOutOfRange() {
    var cluster = new TestCluster(1, 1, false);
    cluster.waitForWorkers(1);
    assertThatThrownBy(() -> cluster.scale(0)).hasMessageContaining("from 1 to 24, but is 0");
    assertThatThrownBy(() -> cluster.scale(25)).hasMessageContaining("from 1 to 24, but is 25");
  }
}
