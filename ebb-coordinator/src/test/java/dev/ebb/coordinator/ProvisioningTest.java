package dev.ebb.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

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
  void startsAFailedWorkerAgainIfItsPodIsDeletedLater() {
    cluster.waitForWorkers(6);
    cluster.ignoredStartCount = 6;
    cluster.listRunningWorkers().forEach(cluster::stopNode);
    cluster.runForMillis(600_000);
    ClusterStatus status = cluster.getStatus();
    assertThat(status.isReady()).as("%s", status.waits()).isTrue();
  }
}
