package dev.ebb.state.engine;

import static dev.ebb.state.engine.TestCluster.TASK;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.state.StateExport;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

final class ExportTest {
  private final TestCluster cluster = new TestCluster(1);
  private final StoreClient source = cluster.addNode(8 << 20).open(TASK, List.of());

  @Test
  void sendsHotAndDirtyEntriesOnly() throws IOException {
    source.putRange(0, 1000, 2048);
    source.checkpoint();
    source.assertRange(100, 200, 2048);
    cluster.simulation.runFor(Duration.ofMinutes(1));
    source.assertRange(0, 100, 2048);
    source.putRange(1000, 1100, 2048);
    StateExport export = cluster.simulation.await(source.store.startExport());
    StoreClient target = openTarget(export);

    assertThat(drainExport(export, target)).isBetween(200 * 2048L, 201 * 2048L);

    target.assertRange(0, 100, 2048);
    target.assertRange(1000, 1100, 2048);
    assertThat(target.retryCount).isZero();
    target.assertRange(0, 1100, 2048);
  }

  @Test
  void sendsEntriesThatTheTaskLoadsDuringTheCopy() throws IOException {
    source.putRange(0, 1000, 2048);
    StoreClient uncached = cluster.addNode(8 << 20).open(TASK, source.checkpoint());
    StateExport export = cluster.simulation.await(uncached.store.startExport());
    StoreClient target = openTarget(export);
    drainExport(export, target);

    uncached.assertRange(0, 100, 2048);
    uncached.putRange(50, 100, 2000);
    drainExport(export, target);

    target.assertRange(0, 50, 2048);
    target.assertRange(50, 100, 2000);
    assertThat(target.retryCount).isZero();
  }

  @Test
  void sendsColdEntriesThatTheTaskReadsOrPreloadsAfterTheScan() throws IOException {
    source.putRange(0, 1000, 2048);
    source.checkpoint();
    StateExport export = cluster.simulation.await(source.store.startExport());
    StoreClient target = openTarget(export);
    drainExport(export, target);

    source.assertRange(0, 100, 2048);
    source.store.preload(StoreClient.encodeKey(100));
    drainExport(export, target);

    target.assertRange(0, 101, 2048);
    assertThat(target.retryCount).isZero();
  }

  @Test
  void finalDeltaHoldsOnlyRecentWritesDespiteHotKeys() throws IOException {
    source.putRange(0, 5000, 40);
    StateExport export = cluster.simulation.await(source.store.startExport());
    StoreClient target = openTarget(export);
    int chunkCount = 0;
    // Each round rewrites more than one chunk holds.
    while (export.getRemainingBytes() > 100 * 64) {
      assertThat(chunkCount++).isLessThan(1000);
      target.store.importChunk(export.readChunk(1000));
      source.putRange(0, 100, 39);
    }

    assertThat(drainExport(export, target)).isLessThan(100 * 64);
    target.assertRange(0, 100, 39);
    target.assertRange(100, 5000, 40);
  }

  @Test
  void taskKeepsWritingWhileTheExportWaitsForTheObjectStore() throws IOException {
    cluster.setObjectStoreAvailable(false);
    source.putRange(0, 1000, 2048);
    var started = source.store.startExport();
    source.putRange(1000, 6000, 2048);
    assertThat(started).isNotDone();

    cluster.setObjectStoreAvailable(true);
    StateExport export = cluster.simulation.await(started);
    StoreClient target = openTarget(export);
    drainExport(export, target);

    target.assertRange(0, 6000, 2048);
  }

  @Test
  void bothSidesSpillDuringTheCopy() throws IOException {
    StateExport export = cluster.simulation.await(source.store.startExport());
    TestCluster.Node targetNode = cluster.addNode(8 << 20);
    StoreClient target = targetNode.openInactive(TASK, 2, export.getRuns(), null);

    source.putRange(0, 10_000, 2048);
    drainExport(export, target);

    assertThat(targetNode.engine.getCachedBytes()).isLessThan(10 << 20);
    target.assertRange(0, 10_000, 2048);
  }

  @Test
  void spillKeepsTheRemovalOfAnExportedKey() throws IOException {
    source.putRange(0, 1, 8);
    StateExport export = cluster.simulation.await(source.store.startExport());
    StoreClient target = openTarget(export);
    drainExport(export, target);

    source.removeRange(0, 1);
    source.putRange(1, 1000, 2048);
    drainExport(export, target);

    assertThat(target.get(StoreClient.encodeKey(0))).isNull();
  }

  @Test
  void runsCarryTheCurrentEpoch() {
    cluster.simulation.await(source.store.startExport()).close();
    source.store.setEpoch(7);
    source.putRange(0, 1, 1);

    assertThat(source.checkpoint().getFirst().name()).matches("tasks/task-1-2/7-\\d+\\.run");
  }

  private StoreClient openTarget(StateExport export) {
    return cluster.addNode(8 << 20).openInactive(TASK, 2, export.getRuns(), null);
  }

  private static long drainExport(StateExport export, StoreClient target) throws IOException {
    return target.importRemainder(export, 64 << 10);
  }
}
