package dev.ebb.state.engine;

import static dev.ebb.state.engine.StoreClient.encodeKey;
import static dev.ebb.state.engine.TestCluster.TASK;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ebb.api.codec.Encoder;
import dev.ebb.cluster.Address;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.background.BackgroundScheduler.Foreground;
import dev.ebb.simulation.Simulation;
import dev.ebb.state.RunFile;
import dev.ebb.state.StateUnavailableException;
import dev.ebb.state.StoredState;
import dev.ebb.state.engine.TestCluster.Node;
import dev.ebb.state.storage.Bundle;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class RemoteReadTest {
  private static final int KEY_COUNT = 500;
  private static final int VALUE_LENGTH = 2048;

  private final TestCluster cluster = new TestCluster(1);
  private final Simulation simulation = cluster.simulation;
  private final Node source = cluster.addNode(64 << 20);
  private final Node target = cluster.addNode(4 << 10);
  private List<RunFile> runs;

  @BeforeEach
  void writeCheckpoint() {
    StoreClient writer = source.open(TASK, List.of());
    writer.putRange(0, KEY_COUNT, VALUE_LENGTH);
    runs = writer.checkpoint();
    writer.store.close();
  }

  @Test
  void standbyReadsItsIndexesFromTheOwnerOnlyIfTheStoreStalls() {
    var base = new StoredState(runs, List.of());
    Address owner = source.machine.getNetwork().getAddress();
    var peerMessages = new ArrayList<Object>();
    simulation.observeMessages(sent -> peerMessages.add(sent.message()));

    target.openStandby(TASK, base, owner).close();
    assertThat(peerMessages).isEmpty();

    simulation.getObjectStore().stallReads(Integer.MAX_VALUE);
    target.openStandby(TASK, base, owner).close();
    assertThat(peerMessages).isNotEmpty();
  }

  @ParameterizedTest(name = "with a disk of {0} MiB")
  @ValueSource(longs = {100_000, 700, 500})
  void newOwnerCopiesTheRunsOutOfSparseBundlesGradually(long diskMebibytes) {
    StoreClient writer = addNodeWithLargeRuns().open(new TaskId(3, 4), List.of());
    List<RunFile> bundledRuns = List.of();
    for (int round = 0; round < 6; round++) {
      writer.putRange(round * 100, (round + 1) * 100, VALUE_LENGTH);
      bundledRuns = writer.checkpoint();
    }
    writer.store.close();
    Set<String> oldBundles = bundledRuns.stream().map(RunFile::objectName).collect(toSet());
    assertThat(oldBundles).hasSize(6).allMatch(name -> name.startsWith(Bundle.PREFIX));
    Node node = addNodeWithLargeRuns();
    node.getDisk().setCapacityBytes(diskMebibytes << 20);
    StoreClient owner = node.openInactive(new TaskId(3, 4), 2, bundledRuns, null);
    owner.store.activate();

    var remainingCounts = new ArrayList<Long>();
    for (int round = 0; round < 10; round++) {
      owner.store.prepareCheckpoints(oldBundles::contains);
      simulation.runFor(Duration.ofSeconds(15));
      remainingCounts.add(
          owner.checkpoint().stream().filter(run -> oldBundles.contains(run.objectName())).count());
    }

    assertThat(remainingCounts).startsWith(5L, 4L, 3L).endsWith(0L);
  }

  @Test
  void namesAMissingRunUntilItIsRestored() throws IOException {
    String name = runs.getFirst().name();
    byte[] content = simulation.getObjectStore().get(name);
    simulation.getObjectStore().delete(name);

    var opening = target.engine.open(TASK, 2, runs, null);
    simulation.runFor(Duration.ofSeconds(10));
    assertThat(target.engine.describeLostObject(TASK))
        .contains(name + " is missing from the object store");

    simulation.getObjectStore().put(name, new byte[0]);
    Node other = cluster.addNode(4 << 10);
    var _ = other.engine.open(TASK, 2, runs, null);
    simulation.runFor(Duration.ofSeconds(10));
    assertThat(other.engine.describeLostObject(TASK))
        .contains(name + " is truncated in the object store");

    simulation.getObjectStore().put(name, content);
    simulation.await(opening);
    assertThat(target.engine.describeLostObject(TASK)).isEmpty();
  }

  @Test
  void readsFromThePeerWhileTheObjectStoreIsDown() {
    cluster.setObjectStoreAvailable(false);

    target.openInactive(TASK, 2, runs, source).assertRange(0, KEY_COUNT, VALUE_LENGTH);

    assertThat(target.getDisk().listFiles()).isEmpty();
  }

  @Test
  void silentPeerCostsOneTimeout() {
    StoreClient client = target.openInactive(TASK, 2, runs, source);
    simulation.partition(source.machine, target.machine);
    Duration start = simulation.getElapsedTime();

    client.assertRange(0, KEY_COUNT, VALUE_LENGTH);

    assertThat(simulation.getElapsedTime().minus(start)).isLessThan(Duration.ofSeconds(1));
  }

  @Test
  void peerThatHasLeftCostsNoTimeout() {
    StoreClient client = target.openInactive(TASK, 2, runs, source);
    source.machine.pause();
    client.store.preload(encodeKey(0));
    simulation.runFor(Duration.ofMillis(50));
    Duration start = simulation.getElapsedTime();

    target.engine.setPeers(List.of());
    client.assertRange(0, 10, VALUE_LENGTH);

    // The preload's request to the paused peer would time out after another 490 ms.
    assertThat(simulation.getElapsedTime().minus(start)).isLessThan(Duration.ofMillis(400));
  }

  @Test
  void peerIsUsedAgainAfterItsSilence() {
    StoreClient client = target.openInactive(TASK, 2, runs, source);
    source.machine.pause();
    client.assertRange(0, 1, VALUE_LENGTH);
    source.machine.resume();
    simulation.runFor(Duration.ofSeconds(1));
    cluster.setObjectStoreAvailable(false);
    Duration start = simulation.getElapsedTime();

    client.assertRange(1, 11, VALUE_LENGTH);

    // A read that tries the object store first waits 50 ms for its retry.
    assertThat(simulation.getElapsedTime().minus(start)).isLessThan(Duration.ofMillis(50));
  }

  @Test
  void peerThatLacksAFileIsNotAskedForItAgain() {
    Node emptyPeer = cluster.addNode(64 << 20);
    StoreClient client = target.openInactive(TASK, 2, runs, emptyPeer);
    emptyPeer.machine.pause();
    Duration start = simulation.getElapsedTime();

    client.assertRange(0, 10, VALUE_LENGTH);

    // A request to the paused peer would time out after 500 ms.
    assertThat(simulation.getElapsedTime().minus(start)).isLessThan(Duration.ofMillis(400));
  }

  @Test
  void preloadedKeysAreReadWithoutWaiting() {
    StoreClient client = cluster.addNode(8 << 20).openInactive(TASK, 2, runs, source);
    IntStream.range(0, 100).forEach(id -> client.store.preload(encodeKey(id)));

    simulation.runFor(Duration.ofSeconds(1));

    client.assertRange(0, 100, VALUE_LENGTH);

    assertThat(client.retryCount).isZero();
  }

  @Test
  void preloadWaitsForRunnableTasksUpToItsDeadline() {
    Node node = cluster.addNode(8 << 20);
    StoreClient client = node.openInactive(TASK, 2, runs, null);
    node.scheduler.setForeground(() -> Foreground.RUNNABLE);
    long startBytes = simulation.getObjectStore().getReadBytes();
    client.store.preload(encodeKey(0));

    simulation.runFor(Duration.ofMillis(250));
    assertThat(simulation.getObjectStore().getReadBytes()).isEqualTo(startBytes);

    simulation.runFor(Duration.ofMillis(250));
    client.assertRange(0, 1, VALUE_LENGTH);
    assertThat(client.retryCount).isZero();
  }

  @Test
  void preloadDoesNotUndoALaterWrite() {
    StoreClient client = target.openInactive(TASK, 2, runs, source);
    client.store.preload(encodeKey(0));
    client.putRange(0, 1, 8);
    simulation.runFor(Duration.ofSeconds(1));

    client.assertRange(0, 1, 8);
  }

  @Test
  void blockOutsideThePageCacheIsReadOffTheLoop() {
    source.getDisk().setCacheMissPeriod(1);
    cluster.setObjectStoreAvailable(false);
    StoreClient client = source.open(TASK, runs);

    client.assertRange(0, 1, VALUE_LENGTH);

    assertThat(client.retryCount).isPositive();
  }

  @Test
  void ignoresCorruptCopiesAtThePeer() throws IOException {
    source.corruptFile(runs.getFirst(), 10);
    source.corruptFile(runs.getLast(), runs.getLast().sizeBytes() - 1);

    target.openInactive(TASK, 2, runs, source).assertRange(0, KEY_COUNT, VALUE_LENGTH);
  }

  @Test
  void transactionLargerThanTheCacheCompletes() {
    StoreClient client = target.openInactive(TASK, 2, runs, null);

    client.runTransaction(
        () -> IntStream.range(0, 100).forEach(id -> client.getNow(encodeKey(id))));

    assertThat(client.retryCount).isBetween(1, 100);
  }

  @Test
  void speculativeReadsAreFetchedTogether() {
    StoreClient client = target.openInactive(TASK, 2, runs, null);
    for (int id = 0; id < 256; id++) {
      Encoder key = encodeKey(id);
      assertThatThrownBy(() -> client.getNow(key)).isInstanceOf(StateUnavailableException.class);
      client.store.rollback();
    }

    client.assertRange(0, 256, VALUE_LENGTH);

    assertThat(client.retryCount).isEqualTo(1);
  }

  @Test
  void pausedPeerDelaysAReadOnlyUntilItsHedge() {
    StoreClient client = target.openInactive(TASK, 2, runs, source);
    cluster.setObjectStoreAvailable(false);
    client.assertRange(0, 1, VALUE_LENGTH); // Makes the peer the preferred source.
    cluster.setObjectStoreAvailable(true);
    source.machine.pause();
    Duration start = simulation.getElapsedTime();

    client.assertRange(5, 6, VALUE_LENGTH);

    assertThat(simulation.getElapsedTime().minus(start))
        .isBetween(Duration.ofMillis(20), Duration.ofMillis(50));
  }

  @Test
  void stalledObjectReadsAreHedgedAndKeepNoPermit() {
    StoreClient client = target.openInactive(TASK, 2, runs, null);
    for (int id = 0; id < KEY_COUNT; id++) {
      simulation.getObjectStore().stallReads(1);
      Duration start = simulation.getElapsedTime();

      client.assertRange(id, id + 1, VALUE_LENGTH);

      // Later reads must first earn the credit for their hedge.
      assertThat(simulation.getElapsedTime().minus(start))
          .isLessThan(Duration.ofMillis(id < 50 ? 30 : 300));
      // Lets any read-ahead end, which would take the next read's credit.
      simulation.runFor(Duration.ofSeconds(1));
    }
  }

  @Test
  void busyWorkerDownloadsRunsOnlyOnceTheirReadsJustifyIt() {
    target.scheduler.setForeground(() -> Foreground.RUNNABLE);
    StoreClient client = target.openInactive(TASK, 2, runs, source);
    client.store.activate();
    simulation.runFor(Duration.ofMinutes(5));
    assertThat(target.getDisk().listFiles()).isEmpty();

    client.assertRange(0, KEY_COUNT, VALUE_LENGTH);
    simulation.runFor(Duration.ofSeconds(2));

    assertThat(target.getDisk().listFiles()).hasSameSizeAs(runs);
  }

  @Test
  void returningTaskFindsItsFilesAndDeletesTheObsoleteOnes() {
    simulation.runFor(Duration.ofHours(20));
    cluster.setObjectStoreAvailable(false);

    source.open(TASK, runs.subList(0, 2));
    simulation.runFor(Duration.ofSeconds(2));

    assertThat(source.getDisk().listFiles()).hasSize(2);
  }

  @Test
  void downloadedFilesAreReusedAfterARestart() {
    target.open(TASK, runs);
    simulation.runFor(Duration.ofSeconds(1));
    target.engine.close();
    target.startEngine();
    cluster.setObjectStoreAvailable(false);

    StoreClient client = target.open(TASK, runs);
    client.assertRange(0, KEY_COUNT, VALUE_LENGTH);

    assertThat(client.retryCount).isZero();
  }

  @Test
  void repairsACorruptLocalBlock() throws IOException {
    source.corruptFile(runs.getFirst(), 5000);
    StoreClient client = source.open(TASK, runs);
    client.assertRange(0, KEY_COUNT, VALUE_LENGTH);
    assertThat(client.retryCount).isPositive();
    simulation.runFor(Duration.ofSeconds(2));

    cluster.setObjectStoreAvailable(false);
    target.openInactive(TASK, 2, runs, source).assertRange(0, KEY_COUNT, VALUE_LENGTH);
  }

  @Test
  void corruptRunWithoutACopyStopsTheNodeAndIsNotUploaded() throws IOException {
    StoreClient client = source.open(new TaskId(9, 9), List.of());
    client.putRange(0, 10, 10);
    List<String> objects = simulation.getObjectStore().listObjects("");
    cluster.setObjectStoreAvailable(false);
    var checkpoint = client.startCheckpoint();
    simulation.runFor(Duration.ofSeconds(1));
    source.corruptFile(
        new RunFile(source.getDisk().listFiles().getLast().replace('_', '/'), 2, 1, 0), 3);
    cluster.setObjectStoreAvailable(true);

    assertThatThrownBy(() -> simulation.await(checkpoint)).hasMessageContaining("no other copy");
    assertThat(simulation.getObjectStore().listObjects("")).isEqualTo(objects);
  }

  @Test
  void cancelledOpenReleasesItsFiles() {
    cluster.setObjectStoreAvailable(false);
    var missing = new RunFile("tasks/" + TASK + "/1-1.run", 100, 40, 0);
    var opening = source.engine.open(TASK, 2, List.of(runs.getFirst(), missing), null);
    simulation.runFor(Duration.ofHours(26));
    assertThat(source.getDisk().listFiles()).hasSize(1);

    opening.cancel(false);
    simulation.runFor(Duration.ofHours(26));

    assertThat(source.getDisk().listFiles()).isEmpty();
  }

  private Node addNodeWithLargeRuns() {
    Node node = cluster.addNode(64 << 20);
    node.engine.close();
    node.maxRunBytes = 8 << 20;
    node.startEngine();
    return node;
  }
}
