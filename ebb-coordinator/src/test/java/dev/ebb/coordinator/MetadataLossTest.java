package dev.ebb.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ebb.coordinator.history.MetadataStore;
import dev.ebb.simulation.SimulatedObjectStore;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The coordinators return with a Raft log that lacks committed entries. */
class MetadataLossTest {
  private static final List<Integer> COORDINATORS = List.of(0, 1, 2);

  private final TestCluster cluster = new TestCluster(1, 3, false);
  private final SimulatedObjectStore store = cluster.simulation.getObjectStore();

  @BeforeEach
  void waitForStart() {
    cluster.waitForWorkers(3);
  }

  @Test
  void detectsOldDisksByTheObjectStoreAfterAPowerLoss() {
    int entryCount = cluster.consensus.getEntryCount();
    cluster.runForMillis(3000);
    cluster.listRunningWorkers().forEach(cluster::stopNode);
    restartCoordinators(entryCount);

    assertNotServing("the object store has seen version");
    assertThat(cluster.listRunningWorkers()).isEmpty();
  }

  @Test
  void keepsWaitingAfterElectionsHaveRaisedTheVersion() {
    int entryCount = cluster.consensus.getEntryCount();
    cluster.runForMillis(3000);
    restartCoordinators(entryCount);
    for (int term = 0; term < 200; term++) {
      cluster.electLeader(term % 3);
      cluster.runForMillis(50);
    }
    assertNotServing("the coordinators have lost metadata");
  }

  @Test
  void detectsEmptyDisksAndCreatesNoSecondCluster() {
    cluster.listRunningWorkers().forEach(cluster::stopNode);
    restartCoordinators(0);

    assertNotServing("the object store belongs to cluster");
    assertThat(cluster.simulation.await(cluster.getCoordinator(0).getStatus()).pipeline().version())
        .isZero();
  }

  @Test
  void resumesAfterTheCoordinatorsHaveLostTheirDisks() {
    restartCoordinators(0);
    assertNotServing("ebb recover");

    cluster.simulation.await(cluster.getCoordinator(0).recoverMetadata(/* acceptsLoss= */ false));
    cluster.runForMillis(4000);
    // Unlike a real node, a fake one does not join again by itself.
    cluster.listRunningWorkers().forEach(cluster::restartNode);

    cluster.waitForStatus(90, status -> status.isLeader() && status.isReady());
  }

  @Test
  void detectsByARunningWorkerWhatTheObjectStoreHasMissed() {
    store.setAvailable(false);
    int entryCount = cluster.consensus.getEntryCount();
    cluster.runForMillis(3000);
    restartCoordinators(entryCount);
    store.setAvailable(true);

    assertNotServing("has seen version");
    assertThat(cluster.listRunningWorkers()).noneMatch(id -> cluster.getNode(id).isFenced);

    cluster.listRunningWorkers().forEach(cluster::stopNode);
    restartCoordinators(entryCount);
    assertNotServing("the object store has seen version");
  }

  @Test
  void detectsByRestartedProcessesWhatTheObjectStoreHasMissed() {
    store.setAvailable(false);
    cluster.runForMillis(1000);
    int entryCount = cluster.consensus.getEntryCount();
    cluster.runForMillis(3000);

    cluster.listRunningNodes().forEach(id -> cluster.getMachine(id).kill());
    cluster.consensus.truncateLog(entryCount);
    store.setAvailable(true);
    COORDINATORS.forEach(cluster::startNode);
    cluster.electLeader(0);

    assertNotServing("has seen version");
  }

  @Test
  void waitsForTheObjectStoreOnlyAfterAMajorityHasRestarted() {
    store.setAvailable(false);
    cluster.restartNode(0);
    cluster.electLeader(1);
    cluster.waitForStatus(5, status -> status.isLeader() && status.isReady());

    restartCoordinators(cluster.consensus.getEntryCount());
    assertNotServing("the object store is unavailable");
    store.setAvailable(true);
    cluster.waitForWorkers(3);
  }

  /** A recovery would not look for the log of a node that the snapshot does not name. */
  @Test
  void givesNoTaskToANodeThatNoLeaderHasUploaded() {
    store.setAvailable(false);
    cluster.scale(4);
    cluster.runForMillis(5000);
    cluster.electLeader(1);
    cluster.runForMillis(20_000);
    assertThat(cluster.getNode(6).listOwnRoutes()).isEmpty();

    store.setAvailable(true);
    cluster.waitForStatus(30, _ -> !cluster.getNode(6).listOwnRoutes().isEmpty());
  }

  @Test
  void overwritesOneSnapshotInTheObjectStore() throws IOException {
    store.setLosingResponses(true);
    cluster.runForMillis(5000);
    store.setLosingResponses(false);
    cluster.electLeader(1);
    cluster.runForMillis(5000);
    cluster.scale(2);
    cluster.runForMillis(2000);
    assertThat(store.listObjects("")).filteredOn(name -> name.startsWith("metadata")).hasSize(1);
    assertThat(MetadataStore.decodeState(store.get(MetadataStore.NAME)).getFixedWorkerCount())
        .isEqualTo(2);
  }

  @Test
  void refusesToRecoverIntactMetadata() {
    assertThatThrownBy(
            () -> cluster.simulation.await(cluster.getCoordinator(0).recoverMetadata(true)))
        .hasStackTraceContaining("have lost no metadata");
  }

  @Test
  void writesNothingToABackupThatReplacesItsStore() throws IOException {
    cluster.listRunningNodes().forEach(cluster::stopNode);
    for (String name : store.listObjects("")) {
      store.delete(name);
    }
    store.put("backup.index", new byte[1]);
    restartCoordinators(cluster.consensus.getEntryCount());
    cluster.runForMillis(5000);
    assertThat(store.listObjects("")).containsExactly("backup.index");
    assertNotServing("it is not the store of cluster");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void handsOverUntilALeaderHasTheClustersStore(boolean isStoreReachable) {
    var other = new TestCluster(2, 2, false);
    other.waitForWorkers(2);
    other.simulation.getObjectStore().setAvailable(isStoreReachable);
    cluster.storesByCoordinator.put(0, other.simulation.getObjectStore());
    cluster.storesByCoordinator.put(1, other.simulation.getObjectStore());
    cluster.consensus.transfersLeadership = true;

    restartCoordinators(cluster.consensus.getEntryCount());

    cluster.waitForStatus(20, status -> status.isLeader() && status.isReady());
    assertThat(cluster.consensus.getLeader().value()).isEqualTo(2);
  }

  private void restartCoordinators(int entryCount) {
    COORDINATORS.forEach(cluster::stopNode);
    cluster.consensus.truncateLog(entryCount);
    COORDINATORS.forEach(cluster::startNode);
    cluster.electLeader(0);
    cluster.runForMillis(100);
  }

  private void assertNotServing(String expectedReason) {
    cluster.runForMillis(20_000);
    ClusterStatus status = cluster.getStatus();
    assertThat(status.isLeader()).isFalse();
    assertThat(status.waits()).anyMatch(wait -> wait.contains(expectedReason));
    assertThat(COORDINATORS).allMatch(id -> cluster.getNode(id).client == null);
  }
}
