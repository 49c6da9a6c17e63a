package dev.ebb.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class ProvisioningTest {
  private final TestCluster cluster = new TestCluster(1, 6, false);

  @Test
  void stopsAWorkerOnlyOnceItsReleaseIsUploaded() {
    cluster.waitForWorkers(6);
    cluster.simulation.getObjectStore().setFailingConditionalWrites(true);
    cluster.scale(5);
    cluster.waitForWorkers(5);
    cluster.runForMillis(3000);
    assertThat(cluster.listRunningWorkers()).hasSize(6);

    cluster.simulation.getObjectStore().setFailingConditionalWrites(false);
    cluster.runForMillis(3000);

    assertThat(cluster.listRunningWorkers()).hasSize(5);
  }

  @Test
  void namesAMachineThatStartsSlowlyAndWaitsLongerForTheNext() {
    cluster.waitForWorkers(6);
    cluster.bootDuration = Duration.ofSeconds(200);
    cluster.scale(7);
    cluster.runForMillis(40_000);
    assertThat(cluster.getStatus().waits()).anyMatch(wait -> wait.contains("has not joined"));

    cluster.runForMillis(400_000);

    assertThat(cluster.listRunningWorkers()).hasSize(7);
    assertThat(cluster.getStatus().waits()).isEmpty();
  }

  @Test
  void namesTheNodesThatAFixedCountLacks() {
    var pool = new TestCluster(1, 1, /* hasStandbyPool= */ true);
    pool.startNode(3);
    pool.waitForWorkers(1);
    pool.scale(2);
    pool.runForMillis(10_000);
    assertThat(pool.getStatus().waits()).anyMatch(wait -> wait.contains("lacks nodes for 1 of"));

    pool.startNode(4);
    pool.waitForWorkers(2);
    pool.runForMillis(10_000);
    assertThat(pool.getStatus().waits()).isEmpty();
  }

  @Test
  void startsAFailedWorkerAgainIfItsPodIsDeletedLater() {
    cluster.waitForWorkers(6);
    cluster.ignoredStartCount = 6;
    cluster.listRunningWorkers().forEach(cluster::stopNode);
    cluster.runForMillis(600_000);
    ClusterStatus status = cluster.getStatus();
    assertThat(status.isReady()).as("%s", status.waits()).isTrue();
  }
}
