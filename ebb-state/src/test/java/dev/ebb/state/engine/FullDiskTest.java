package dev.ebb.state.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.simulation.Simulation;
import dev.ebb.state.RunFile;
import dev.ebb.state.StoredState;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class FullDiskTest {
  private static final int VALUE_LENGTH = 2048;
  private static final int FREE_BYTES = 2 << 20;

  /** Four times what fits in {@link #FREE_BYTES}. */
  private static final int KEY_COUNT = 4096;

  private final TestCluster cluster = new TestCluster(1);
  private final Simulation simulation = cluster.simulation;
  private final TestCluster.Node node = cluster.addNode(512 << 10);
  private final StoreClient client = node.open(TestCluster.TASK, List.of());

  @Test
  void storesMoreThanFitsWithoutAnyCheckpoint() throws IOException {
    node.getDisk().setCapacityBytes(DiskReserves.FLUSH_BYTES + FREE_BYTES);

    client.putRange(0, KEY_COUNT, VALUE_LENGTH);
    client.assertRange(0, KEY_COUNT, VALUE_LENGTH);

    // A merge would make an early upload garbage that the owner does not know of.
    node.getDisk().setCapacityBytes(Long.MAX_VALUE);
    simulation.runFor(Duration.ofMinutes(1));
    List<RunFile> runs = client.checkpoint();
    assertThat(simulation.getObjectStore().listObjects("tasks/"))
        .containsExactlyInAnyOrderElementsOf(runs.stream().map(RunFile::name).toList());
    cluster.addNode(1 << 20).open(TestCluster.TASK, runs).assertRange(0, KEY_COUNT, VALUE_LENGTH);
  }

  @Test
  void outageOnFullDiskBlocksWritersUntilItEnds() {
    node.getDisk().setCapacityBytes(DiskReserves.FLUSH_BYTES + FREE_BYTES);
    cluster.setObjectStoreAvailable(false);
    CompletableFuture<StoredState> checkpoint = null;

    int writtenCount = 0;
    for (int second = 0; second < 120; second++) {
      for (; client.store.isWritable() && writtenCount < KEY_COUNT; writtenCount++) {
        client.putRange(writtenCount, writtenCount + 1, VALUE_LENGTH);
      }
      checkpoint = second == 60 ? client.startCheckpoint() : checkpoint;
      simulation.runFor(Duration.ofSeconds(1));
    }

    assertThat(client.store.isWritable()).isFalse();
    assertThat(writtenCount).isBetween(KEY_COUNT / 4, KEY_COUNT / 2);
    assertThat(node.getDisk().getUsableBytes()).isGreaterThan(DiskReserves.FLUSH_BYTES - (1 << 20));
    assertThat(node.engine.getCachedBytes()).isLessThan(1 << 20);

    cluster.setObjectStoreAvailable(true);
    List<RunFile> runs = simulation.await(checkpoint).runs();
    cluster
        .addNode(1 << 20)
        .open(TestCluster.TASK, runs)
        .assertRange(0, writtenCount, VALUE_LENGTH);
    client.putRange(writtenCount, KEY_COUNT, VALUE_LENGTH);
    client.assertRange(0, KEY_COUNT, VALUE_LENGTH);
  }

  @Test
  void evictsOnlyWhatIsNeededAndDownloadsItAgain() {
    client.putRange(0, KEY_COUNT, VALUE_LENGTH);
    simulation.runFor(Duration.ofSeconds(5));
    long stateBytes = TestCluster.sumSizes(client.checkpoint());

    node.getDisk().setCapacityBytes(DiskReserves.RECLAIM_BYTES + stateBytes / 2);
    simulation.runFor(Duration.ofSeconds(30));

    assertThat(node.getDisk().getUsableBytes() - DiskReserves.RECLAIM_BYTES)
        .isBetween(0L, stateBytes / 4);
    client.assertRange(0, KEY_COUNT, VALUE_LENGTH);
    assertThat(client.retryCount).isPositive();

    node.getDisk().setCapacityBytes(Long.MAX_VALUE);
    simulation.runFor(Duration.ofSeconds(30));
    cluster.setObjectStoreAvailable(false);
    client.assertRange(0, KEY_COUNT, VALUE_LENGTH);
  }

  @Test
  void garbageOfEvictedRunsStaysBelowTheLiveSize() throws IOException {
    node.getDisk().setCapacityBytes(DiskReserves.RECLAIM_BYTES + FREE_BYTES);
    long liveBytes = (long) KEY_COUNT * VALUE_LENGTH;
    int sliceSize = KEY_COUNT / 8;

    for (int slice = 0; slice < 40; slice++) {
      int start = slice % 8 * sliceSize;
      client.putRange(start, start + sliceSize, VALUE_LENGTH + slice / 8);
      assertThat(TestCluster.sumSizes(client.checkpoint())).isLessThan(2 * liveBytes);
      simulation.runFor(Duration.ofSeconds(10));
    }

    assertThat(client.store.estimateFootprint().liveBytes())
        .isBetween(liveBytes * 9 / 10, liveBytes * 11 / 10);
    cluster
        .addNode(1 << 20)
        .open(TestCluster.TASK, client.checkpoint())
        .assertRange(0, KEY_COUNT, VALUE_LENGTH + 4);
  }

  @Test
  void mergeMayWriteMoreThanTheDiskHolds() {
    startMergeOnFullDisk();
    simulation.runFor(Duration.ofMinutes(5));

    List<RunFile> runs = client.checkpoint();
    assertThat(TestCluster.sumSizes(runs)).isLessThan(KEY_COUNT * VALUE_LENGTH * 11L / 10);
    client.assertRange(0, KEY_COUNT, VALUE_LENGTH + 1);
  }

  @Test
  void cancelledMergeDeletesTheRunsThatItUploadedEarly() throws IOException {
    startMergeOnFullDisk();
    var objects = simulation.getObjectStore();
    List<String> inputNames = objects.listObjects("tasks/");
    int writeCount = objects.listWrittenNames().size();
    simulation.runUntil(
        () -> objects.listWrittenNames().size() > writeCount + 3, TestCluster.TIMEOUT);

    client.store.close();
    simulation.runFor(Duration.ofMinutes(1));

    assertThat(objects.listObjects("tasks/")).isEqualTo(inputNames);
  }

  /** Leaves two versions of each key in the object store, and room to merge a quarter of one. */
  private void startMergeOnFullDisk() {
    node.getDisk().setCapacityBytes(DiskReserves.FLUSH_BYTES + 64 * FREE_BYTES);
    client.putRange(0, KEY_COUNT, VALUE_LENGTH);
    client.putRange(0, KEY_COUNT, VALUE_LENGTH + 1);
    simulation.runFor(Duration.ofMinutes(1));
    assertThat(TestCluster.sumSizes(client.checkpoint()))
        .isGreaterThan(2L * KEY_COUNT * VALUE_LENGTH);
    node.getDisk().setCapacityBytes(DiskReserves.MERGE_BYTES + FREE_BYTES);
  }

  @Test
  void deletesUnusedFilesAtOnceWhenTheDiskIsLow() {
    client.putRange(0, 100, VALUE_LENGTH);
    client.checkpoint();
    client.store.close();
    simulation.runFor(Duration.ofSeconds(10));
    assertThat(node.getDisk().listFiles()).isNotEmpty();

    node.getDisk().setCapacityBytes(DiskReserves.RECLAIM_BYTES);
    simulation.runFor(Duration.ofSeconds(2));

    assertThat(node.getDisk().listFiles()).isEmpty();
  }

  @Test
  void failedWritesAreRetriedAndLeaveNoFiles() {
    var disk = new FailingDisk(node.getDisk(), simulation.getRandom());
    node.engine.close();
    node.startEngine(disk);
    StoreClient writer = node.open(TestCluster.TASK, List.of());

    for (int round = 0; round < 4; round++) {
      writer.putRange(0, KEY_COUNT / 4, VALUE_LENGTH + round);
      writer.checkpoint();
    }
    simulation.runFor(Duration.ofMinutes(10));

    assertThat(disk.failureCount).isGreaterThan(20);
    writer.assertRange(0, KEY_COUNT / 4, VALUE_LENGTH + 3);
    List<RunFile> runs = writer.checkpoint();
    simulation.runFor(Duration.ofSeconds(2)); // Deletes the runs of the previous checkpoint.
    assertThat(node.getDisk().listFiles()).hasSameSizeAs(runs);
    cluster
        .addNode(1 << 20)
        .open(TestCluster.TASK, runs)
        .assertRange(0, KEY_COUNT / 4, VALUE_LENGTH + 3);
  }
}
