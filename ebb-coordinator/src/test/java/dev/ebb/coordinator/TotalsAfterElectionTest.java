package dev.ebb.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.cluster.control.TaskReport;
import org.junit.jupiter.api.Test;

/** The totals that cover the cluster's life must not fall when the leader changes. */
class TotalsAfterElectionTest {
  private final TestCluster cluster = new TestCluster(1, 1, false);

  @Test
  void keepsTheMigrationFiguresAndTheWorkerSeconds() {
    cluster.waitForWorkers(1);
    cluster.scale(2);
    cluster.waitForStatus(90, status -> status.migrations().maxPauseMs() > 0);
    cluster.listRunningWorkers().forEach(id -> cluster.getNode(id).isReporting = false);
    cluster.runForMillis(50);
    ClusterStatus before = cluster.getStatus();

    replaceLeader();

    ClusterStatus after = cluster.waitForStatus(5, ClusterStatus::isLeader);
    assertThat(after.migrations().maxPauseMs()).isEqualTo(before.migrations().maxPauseMs());
    assertThat(after.migrations().completed())
        .isGreaterThanOrEqualTo(before.migrations().completed());
    assertThat(after.workerSeconds()).isGreaterThanOrEqualTo(before.workerSeconds());
  }

  @Test
  void countsTheDeadLettersOfTasksThatMigrateDuringTheElection() {
    cluster.waitForWorkers(1);
    FakeNode worker = cluster.getNode(3);
    worker.deadLettersPerTask = 1;
    cluster.runForMillis(2000);
    worker.taskPhase = TaskReport.Phase.MIGRATING;

    replaceLeader();

    cluster.waitForStatus(10, status -> status.tasks().hasCompleteTotals());
    ClusterOverview overview =
        cluster
            .simulation
            .await(cluster.getCoordinator(1).getOverview(/* includesKeys= */ false))
            .orElseThrow();
    assertThat(overview.chains().getFirst().deadLetterCount()).isEqualTo(TestCluster.TASK_COUNT);
  }

  private void replaceLeader() {
    cluster.stopNode(0);
    cluster.electLeader(1);
  }
}
