package dev.ebb.state.engine;

import static dev.ebb.state.engine.StoreClient.encodeKey;
import static dev.ebb.state.engine.TestCluster.TASK;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.cluster.TaskId;
import dev.ebb.simulation.Simulation;
import dev.ebb.state.ChangeFeed;
import dev.ebb.state.RunFile;
import dev.ebb.state.StandbyStore;
import dev.ebb.state.StoredState;
import dev.ebb.state.TaskStore;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class StandbyTest {
  private static final int CACHE_BYTES = 8 << 20;

  private final TestCluster cluster = new TestCluster(1);
  private final Simulation simulation = cluster.simulation;
  private final TestCluster.Node ownerNode = cluster.addNode(CACHE_BYTES);
  private StoreClient owner = ownerNode.open(TASK, List.of());

  @Test
  void seedHasHotAndChangedEntriesOnly() throws IOException {
    owner.putRange(0, 1000, 2048);
    owner.checkpoint();
    owner.assertRange(100, 200, 2048);
    simulation.runFor(Duration.ofMinutes(1));
    owner.assertRange(0, 100, 2048);
    owner.putRange(1000, 1100, 2048);
    StandbyLink link = connect();

    assertThat(link.sendDelta()).isBetween(200 * 2048L, 201 * 2048L);

    StoreClient promoted = link.promote();
    promoted.assertRange(0, 100, 2048);
    promoted.assertRange(1000, 1100, 2048);
    assertThat(promoted.retryCount).isZero();
    promoted.assertRange(0, 1100, 2048);
  }

  @Test
  void seedIncludesEntriesThatTheTaskLoadsMeanwhile() throws IOException {
    owner.putRange(0, 1000, 2048);
    owner = cluster.addNode(CACHE_BYTES).open(TASK, owner.checkpoint());
    StandbyLink link = connect();

    owner.assertRange(0, 100, 2048);
    owner.putRange(50, 100, 2000);
    link.sendDelta();

    StoreClient promoted = link.promote();
    promoted.assertRange(0, 50, 2048);
    promoted.assertRange(50, 100, 2000);
    assertThat(promoted.retryCount).isZero();
  }

  @Test
  void seedIncludesColdEntriesThatTheTaskReadsOrPreloadsDuringTheScan() throws IOException {
    owner.putRange(0, 1000, 2048);
    owner.checkpoint();
    owner.assertRange(0, 10, 2048);
    StandbyLink link = connect();
    link.standby.addChunk(link.feed.readChunk(1)); // The scan has passed all but the oldest pages.

    owner.assertRange(100, 200, 2048);
    owner.store.preload(encodeKey(200));
    link.sendDelta();

    StoreClient promoted = link.promote();
    promoted.assertRange(100, 201, 2048);
    assertThat(promoted.retryCount).isZero();
  }

  @Test
  void deltaHasEachChangedEntryOnce() throws IOException {
    owner.putRange(0, 5000, 40);
    StandbyLink link = connect();
    link.sendDelta();

    for (int round = 0; round < 10; round++) {
      owner.putRange(0, 100, 39);
    }

    // Each has a key of one byte, and each of two chunks a header of four.
    assertThat(link.sendDelta()).isEqualTo(100 * 40 + 2 * 4);
    assertThat(link.sendDelta()).isOne();
  }

  @Test
  void promotionDiscardsAnUnconfirmedDelta() throws IOException {
    owner.putRange(0, 100, 40);
    StandbyLink link = connect();
    link.sendDelta();
    owner.putRange(0, 100, 39);
    link.transferChunks(link.feed.cut());

    assertThat(link.standby.getAppliedCut()).isOne();
    link.promote().assertRange(0, 100, 40);
  }

  @Test
  void promotionDiscardsAnIncompleteDelta() throws IOException {
    owner.putRange(0, 100, 40);
    StandbyLink link = connect();
    link.sendDelta();
    owner.putRange(0, 100, 39);
    link.standby.confirmCut(link.feed.cut());
    link.standby.addChunk(link.feed.readChunk(1000));

    assertThat(link.standby.getAppliedCut()).isOne();
    link.promote().assertRange(0, 100, 40);
  }

  @Test
  void deltaBeyondTheStagingBudgetLeavesNoCutUntilItIsConfirmed() throws IOException {
    StandbyLink link = connect();
    link.sendDelta();
    owner.putRange(0, 100, 2048);
    long cut = link.feed.cut();
    link.transferChunks(cut);
    assertThat(link.standby.getAppliedCut()).isEqualTo(StandbyStore.NO_CUT);

    link.standby.confirmCut(cut);

    assertThat(link.standby.getAppliedCut()).isEqualTo(cut);
  }

  @Test
  void spillKeepsTheRemovalOfAKeyThatOnlyTheStandbyHas() throws IOException {
    owner.putRange(0, 1, 8);
    StandbyLink link = connect();
    link.sendDelta();

    owner.removeRange(0, 1);
    owner.putRange(1, 1000, 2048);
    link.sendDelta();

    assertThat(link.promote().get(encodeKey(0))).isNull();
  }

  @Test
  void seedHasRemovalsThatAMergeHasDropped() throws IOException {
    owner.putRange(0, 1000, 2048);
    owner.checkpoint();
    owner.removeRange(0, 1000);
    simulation.await(owner.startCheckpoint()); // It is never committed.
    simulation.runFor(Duration.ofSeconds(30));
    assertThat(owner.store.getStateBytes()).isZero();

    StandbyLink link = connect();
    link.sendDelta();

    assertThat(link.promote().get(encodeKey(0))).isNull();
  }

  @Test
  void standbySpillKeepsTheRemovalOfAKeyThatOnlyItsNextBaseHas() throws IOException {
    StandbyLink link = connect();
    owner.putRange(0, 1, 8);
    link.commitCheckpoint(
        () -> {
          owner.removeRange(0, 1);
          owner.putRange(1, 1000, 2048);
          link.sendDelta();
          simulation.runFor(Duration.ofSeconds(1));
        });

    List<RunFile> runs = link.promote().checkpoint();

    assertThat(cluster.addNode(CACHE_BYTES).open(TASK, runs).get(encodeKey(0))).isNull();
  }

  @Test
  void rebaseReleasesOnlyTheEntriesUpToItsCut() throws IOException {
    StandbyLink link = connect();
    owner.putRange(0, 1000, 2048);
    link.commitCheckpoint(
        () -> {
          owner.putRange(0, 10, 40);
          link.sendDelta();
        });

    StoreClient promoted = link.promote();
    List<RunFile> runs = promoted.checkpoint();

    assertThat(runs).filteredOn(run -> run.name().contains("/2-")).containsExactly(runs.getLast());
    assertThat(runs.getLast().sizeBytes()).isLessThan(1000);
    StoreClient recovered = cluster.addNode(CACHE_BYTES).open(TASK, runs);
    recovered.assertRange(0, 10, 40);
    recovered.assertRange(10, 1000, 2048);
  }

  @Test
  void promotionAfterAPreparedRebaseNeedsNoIo() throws IOException {
    StandbyLink link = connect();
    owner.putRange(0, 1000, 40);
    link.commitCheckpoint(
        () -> {
          simulation.runFor(Duration.ofSeconds(1));
          cluster.setObjectStoreAvailable(false);
        });

    CompletableFuture<TaskStore> promotion = link.standby.promote(2, null);

    assertThat(promotion).isCompleted();
    var promoted = new StoreClient(simulation, ownerNode.engine, promotion.join());
    promoted.store.activate();
    assertThat(promoted.store.isWritable()).isTrue();
    promoted.assertRange(0, 1000, 40);
    assertThat(promoted.retryCount).isZero();
  }

  @Test
  void seedLargerThanTheCacheOfARequiredStandbyNeedsNoObjectStore() throws IOException {
    cluster.setObjectStoreAvailable(false);
    owner.putRange(0, 5000, 2048);
    TestCluster.Node node = cluster.addNode(256 << 10);
    var link = new StandbyLink(simulation, owner, node);
    link.standby.setRequired(true);

    link.sendDelta();

    assertThat(node.engine.getCachedBytes()).isLessThan(512 << 10);
    StoreClient promoted = link.promote();
    promoted.assertRange(0, 5000, 2048);
    cluster.setObjectStoreAvailable(true);
    assertThat(promoted.checkpoint()).allMatch(run -> run.name().contains("/2-"));
  }

  @Test
  void demotedStoreReloadsTheRunsOfItsBaseThatItHadMerged() throws IOException {
    for (int round = 0; round < 4; round++) {
      owner.putRange(0, 100, 40);
      owner.checkpoint();
    }
    simulation.runFor(Duration.ofSeconds(30));
    StandbyLink link = connect();
    link.sendDelta();
    StandbyStore demoted = owner.store.demote().orElseThrow();
    StoreClient promoted = link.promote();
    ChangeFeed feed = promoted.store.resumeChangeFeed();
    CompletableFuture<StoredState> upload = promoted.startCheckpoint();
    long cut = feed.cutAtCheckpoint();
    demoted.addChunk(feed.readChunk(1000));
    assertThat(simulation.await(upload)).isEqualTo(feed.getBase());

    demoted.rebase(cut, feed.getBase());

    TaskStore store = simulation.await(demoted.promote(3, null));
    new StoreClient(simulation, ownerNode.engine, store).assertRange(0, 100, 40);
  }

  @Test
  void standbySpillsBeforeAnOwnerOfItsWorker() throws IOException {
    TestCluster.Node node = cluster.addNode(CACHE_BYTES);
    var link = new StandbyLink(simulation, owner, node);
    owner.putRange(0, 300, 2048);
    link.sendDelta();

    for (int shard = 0; shard < 3; shard++) {
      node.open(new TaskId(0, shard), List.of()).putRange(0, 400, 2048);
    }
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(node.getDisk().listFiles()).isNotEmpty().allMatch(name -> name.contains("task-1-2"));
    link.promote().assertRange(0, 300, 2048);
  }

  @Test
  void standbyThatCannotSpillIsEvicted() throws IOException {
    TestCluster.Node node = cluster.addNode(256 << 10);
    node.getDisk().setCapacityBytes(0);
    var link = new StandbyLink(simulation, owner, node);
    owner.putRange(0, 1000, 2048);

    link.sendDelta();
    simulation.runFor(Duration.ofSeconds(5));

    assertThat(link.isEvicted).isTrue();
    assertThat(link.standby.getAppliedCut()).isEqualTo(StandbyStore.NO_CUT);
    assertThat(node.engine.getCachedBytes()).isZero();
  }

  @Test
  void backlogLimitBlocksTheOwnerUntilItsChangesAreRead() throws IOException {
    StandbyLink link = connect();
    owner.putRange(0, 100, 2048);

    link.feed.limitBacklogBytes(100_000);
    assertThat(owner.store.isWritable()).isFalse();

    link.sendDelta();
    assertThat(owner.store.isWritable()).isTrue();
  }

  @Test
  void fullDiskPostponesSeedsUntilTheNextCommit() {
    owner.putRange(0, 1000, 2048);
    ownerNode.getDisk().setCapacityBytes(DiskReserves.RECLAIM_BYTES);
    simulation.runFor(Duration.ofSeconds(10));
    assertThat(owner.store.openChangeFeed()).isEmpty();

    owner.checkpoint();

    assertThat(owner.store.openChangeFeed()).isPresent();
  }

  @Test
  void runsCarryTheCurrentEpoch() {
    owner.store.setEpoch(7);
    owner.putRange(0, 1, 1);

    assertThat(owner.checkpoint().getFirst().name()).matches("tasks/task-1-2/7-\\d+\\.run");
  }

  private StandbyLink connect() {
    return new StandbyLink(simulation, owner, cluster.addNode(CACHE_BYTES));
  }
}
