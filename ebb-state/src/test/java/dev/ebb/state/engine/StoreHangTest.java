package dev.ebb.state.engine;

import static dev.ebb.state.engine.TestCluster.TASK;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.cluster.Address;
import dev.ebb.simulation.SimulatedObjectStore;
import dev.ebb.simulation.Simulation;
import dev.ebb.state.RunFile;
import dev.ebb.state.StoredState;
import dev.ebb.state.engine.TestCluster.Node;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The copies of runs on the workers' disks, and their use while the object store hangs. */
final class StoreHangTest {
  private static final int KEY_COUNT = 500;
  private static final int VALUE_LENGTH = 2048;

  private final TestCluster cluster = new TestCluster(1);
  private final Simulation simulation = cluster.simulation;
  private final SimulatedObjectStore objectStore = simulation.getObjectStore();
  private final Node source = cluster.addNode(64 << 20);
  private final Node target = cluster.addNode(4 << 10);
  private StoreClient writer;
  private List<RunFile> runs;

  @BeforeEach
  void writeCheckpoint() {
    writer = source.open(TASK, List.of());
    writer.putRange(0, KEY_COUNT, VALUE_LENGTH);
    runs = writer.checkpoint();
    target.engine.setPeers(List.of(getAddress(source)));
  }

  @Test
  void findsTheOnlyCopyAmongSilentAndEmptyWorkers() {
    var addresses = new ArrayList<Address>();
    for (int index = 0; index < 40; index++) {
      Node other = cluster.addNode(4 << 10);
      addresses.add(getAddress(other));
      if (index % 10 == 0) {
        other.machine.pause();
      }
    }
    addresses.add(getAddress(source));
    target.engine.setPeers(List.of());
    target.engine.setPeers(addresses);
    objectStore.setHanging(true);
    Duration start = simulation.getElapsedTime();

    target.openInactive(TASK, 2, runs, null).assertRange(0, KEY_COUNT, VALUE_LENGTH);

    assertThat(simulation.getElapsedTime().minus(start)).isLessThan(Duration.ofSeconds(3));
  }

  @Test
  void asksAPeerAgainAfterItsTimeout() {
    StoreClient client = target.openInactive(TASK, 2, runs, source);
    objectStore.setHanging(true);
    source.machine.pause();
    target.machine.getLoop().schedule(Duration.ofSeconds(5), source.machine::resume);
    Duration start = simulation.getElapsedTime();

    client.assertRange(0, KEY_COUNT, VALUE_LENGTH);

    assertThat(simulation.getElapsedTime().minus(start)).isLessThan(Duration.ofSeconds(9));
  }

  @Test
  void readsThatASlowPeerServesLeaveFewRequestsHanging() {
    StoreClient client = target.openInactive(TASK, 2, runs, source);
    objectStore.setHanging(true);
    Duration start = simulation.getElapsedTime();

    for (int id = 0; id < KEY_COUNT; id++) {
      source.machine.pause();
      target.machine.getLoop().schedule(Duration.ofMillis(40), source.machine::resume);
      client.assertRange(id, id + 1, VALUE_LENGTH);
    }

    long elapsedSeconds = simulation.getElapsedTime().minus(start).toSeconds();
    assertThat(objectStore.getHangingCallCount()).isLessThan(60 + (int) elapsedSeconds);
  }

  @Test
  void mergedRunsRemainUntilTheNextCheckpoint() {
    objectStore.setAvailable(false);
    for (int round = 0; round < 40; round++) {
      writer.putRange(0, KEY_COUNT, VALUE_LENGTH + 1);
      ((CachedTaskStore) writer.store).spill();
      simulation.runFor(Duration.ofSeconds(2));
    }
    assertThat(Run.listFiles(((CachedTaskStore) writer.store).getRuns()))
        .doesNotContainAnyElementsOf(runs);

    target.openInactive(TASK, 2, runs, source).assertRange(0, KEY_COUNT, VALUE_LENGTH);

    objectStore.setAvailable(true);
    List<RunFile> laterRuns = writer.checkpoint();
    simulation.runFor(Duration.ofSeconds(2));
    assertThat(source.getDisk().listFiles()).hasSameSizeAs(laterRuns);
  }

  @Test
  void filesOfADemotedStoreRemainAfterItsStandbyHasEnded() {
    writer.store.demote().orElseThrow().close();
    simulation.runFor(Duration.ofMinutes(1));
    objectStore.setHanging(true);

    target.openInactive(TASK, 2, runs, source).assertRange(0, KEY_COUNT, VALUE_LENGTH);
  }

  @Test
  void peersFindARunThatALaterEpochHasRenamed() {
    writer.putRange(0, KEY_COUNT, VALUE_LENGTH + 1);
    ((CachedTaskStore) writer.store).spill();
    simulation.runFor(Duration.ofMillis(100));
    var standby = (CachedTaskStore) writer.store.demote().orElseThrow().getStore();
    standby.endStandby(2);
    standby.activate();
    List<RunFile> laterRuns = new StoreClient(simulation, source.engine, standby).checkpoint();
    objectStore.setHanging(true);

    target.openInactive(TASK, 3, laterRuns, source).assertRange(0, KEY_COUNT, VALUE_LENGTH + 1);
  }

  @Test
  void standbyCopiesItsRunsWhileTheDiskHasRoom() {
    target.getDisk().setCapacityBytes(DiskReserves.REPLICATION_BYTES - 1);
    target.openStandby(TASK, new StoredState(runs, List.of()), getAddress(source));
    simulation.runFor(Duration.ofMinutes(1));
    assertThat(target.getDisk().listFiles()).isEmpty();

    target.getDisk().setCapacityBytes(2 * DiskReserves.REPLICATION_BYTES);
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(target.getDisk().listFiles()).hasSameSizeAs(runs);

    target.getDisk().setCapacityBytes(DiskReserves.STANDBY_COPY_BYTES);
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(target.getDisk().listFiles()).isEmpty();
  }

  @Test
  void replicationTakesAtMostFiveMegabytesASecond() {
    writer.putRange(KEY_COUNT, 20 * KEY_COUNT, VALUE_LENGTH);
    List<RunFile> largeRuns = writer.checkpoint();
    target.openInactive(TASK, 2, largeRuns, source).store.activate();

    for (int second = 0; second < 40; second++) {
      long startBytes = objectStore.getReadBytes();
      simulation.runFor(Duration.ofSeconds(1));
      assertThat(objectStore.getReadBytes() - startBytes).isLessThan(5_500_000);
    }

    assertThat(target.getDisk().listFiles()).hasSameSizeAs(largeRuns);
  }

  private static Address getAddress(Node node) {
    return node.machine.getNetwork().getAddress();
  }
}
