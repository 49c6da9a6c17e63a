package dev.ebb.state.engine;

import static dev.ebb.state.engine.StoreClient.encodeKey;
import static dev.ebb.state.engine.TestCluster.TASK;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.background.BackgroundScheduler.Foreground;
import dev.ebb.cluster.io.ObjectRange;
import dev.ebb.simulation.SimulatedObjectStore;
import dev.ebb.state.ChangeFeed;
import dev.ebb.state.StandbyStore;
import dev.ebb.state.StoredState;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class WorkingSetTest {
  private static final int KEY_COUNT = 4000;
  private static final int HOT_KEY_COUNT = 1000;
  private static final int VALUE_BYTES = 200;
  private static final long HOT_BYTES = HOT_KEY_COUNT * VALUE_BYTES;

  private final TestCluster cluster = new TestCluster(1);
  private final SimulatedObjectStore objectStore = cluster.simulation.getObjectStore();
  private final TestCluster.Node firstNode = cluster.addNode(8 << 20);
  private StoreClient owner = firstNode.open(TASK, List.of());

  private final Set<String> sparseBundles = new HashSet<>();
  private List<ObjectRange> parts;

  @BeforeEach
  void saveWorkingSet() {
    owner.putRange(0, KEY_COUNT, VALUE_BYTES);
    keepReading(owner, 0);
  }

  @Test
  void recoveredTaskFetchesOnlyItsColdEntries() {
    StoreClient recovered = recoverOnNewNode();

    recovered.assertRange(0, HOT_KEY_COUNT, VALUE_BYTES);
    assertThat(recovered.retryCount).isZero();
    recovered.assertRange(HOT_KEY_COUNT, KEY_COUNT, VALUE_BYTES);
    assertThat(recovered.retryCount).isPositive();
  }

  @Test
  void laterWritesSupersedeSavedEntries() throws IOException {
    owner.putRange(0, HOT_KEY_COUNT / 2, VALUE_BYTES + 1);

    StoreClient recovered = recoverOnNewNode();

    assertThat(parts).isNotEmpty();
    recovered.assertRange(0, HOT_KEY_COUNT / 2, VALUE_BYTES + 1);
    recovered.assertRange(HOT_KEY_COUNT / 2, KEY_COUNT, VALUE_BYTES);
  }

  @Test
  void removedEntriesStayAbsentAfterAMergeHasDroppedTheirTombstones() throws IOException {
    owner.removeRange(1, KEY_COUNT * 3 / 4);
    owner.checkpoint();
    cluster.simulation.runFor(Duration.ofSeconds(5));
    assertThat(TestCluster.sumSizes(owner.checkpoint())).isLessThan(KEY_COUNT * VALUE_BYTES / 3);

    StoreClient recovered = recoverOnNewNode();

    assertThat(parts).isNotEmpty();
    for (int id = 1; id < HOT_KEY_COUNT; id++) {
      assertThat(recovered.get(encodeKey(id))).isNull();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void damagedDirectoryOrPartIsIgnored(int rangeIndex) throws IOException {
    damageRange(parts.get(rangeIndex));

    recoverOnNewNode().assertRange(0, KEY_COUNT, VALUE_BYTES);
  }

  @Test
  void partsAreReplacedOnlyWhenTheHotKeysChange() {
    ObjectRange firstPart = parts.getLast();
    keepReading(owner, 0);
    assertThat(parts).hasSize(2).endsWith(firstPart);

    keepReading(owner, HOT_KEY_COUNT);
    ObjectRange secondPart = parts.getLast();
    assertThat(parts).hasSize(2).doesNotContain(firstPart);

    keepReading(recoverOnNewNode(), HOT_KEY_COUNT);
    assertThat(parts).hasSize(2).endsWith(secondPart);
  }

  @Test
  void partInASparseBundleIsWrittenAgain() {
    sparseBundles.add(parts.getLast().name());
    keepReading(owner, 0);

    assertThat(parts).hasSize(2).noneMatch(part -> sparseBundles.contains(part.name()));
  }

  @Test
  void largeWorkingSetLeavesSparseBundlesGradually() {
    int keyCount = 4 * KEY_COUNT;
    owner.putRange(0, keyCount, VALUE_BYTES);
    // New entries add to the budget, so the set must be complete.
    for (int round = 0; round < 14; round++) {
      readAndCheckpoint(owner, 0, keyCount);
    }
    List<ObjectRange> oldParts = parts.subList(1, parts.size());
    assertThat(oldParts).hasSizeGreaterThan(10);
    oldParts.forEach(part -> sparseBundles.add(part.name()));

    int remainingBytes = oldParts.stream().mapToInt(ObjectRange::length).sum();
    for (int round = 0; round < 40 && remainingBytes > 0; round++) {
      readAndCheckpoint(owner, 0, keyCount);
      int byteCount = oldParts.stream().filter(parts::contains).mapToInt(ObjectRange::length).sum();
      assertThat(remainingBytes - byteCount).isLessThan(512 << 10);
      remainingBytes = byteCount;
    }
    assertThat(remainingBytes).isZero();
  }

  @Test
  void nextCheckpointIncludesNewlyReadEntries() {
    for (int pass = 0; pass < 3; pass++) {
      owner.assertRange(HOT_KEY_COUNT, 2 * HOT_KEY_COUNT, VALUE_BYTES);
    }
    owner.store.prepareCheckpoints(sparseBundles::contains);
    StoreClient recovered = recoverOnNewNode();

    recovered.assertRange(0, 2 * HOT_KEY_COUNT, VALUE_BYTES);
    assertThat(recovered.retryCount).isZero();
  }

  @Test
  void promotedStandbyReusesThePartsExceptForChangedEntries() throws IOException {
    ObjectRange firstPart = parts.getLast();
    var link = new StandbyLink(cluster.simulation, owner, cluster.addNode(8 << 20));
    owner.putRange(0, 10, VALUE_BYTES + 1);
    link.sendDelta();
    cluster.simulation.runFor(Duration.ofSeconds(1));
    owner.store.close();
    owner = link.promote();
    cluster.simulation.runFor(Duration.ofSeconds(1));

    StoreClient recovered = recoverOnNewNode();

    assertThat(parts).hasSize(2).endsWith(firstPart);
    recovered.assertRange(10, HOT_KEY_COUNT, VALUE_BYTES);
    assertThat(recovered.retryCount).isZero();
    recovered.assertRange(0, 10, VALUE_BYTES + 1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void standbyTakesUnchangedEntriesFromTheObjectStore(boolean isPartDamaged) throws IOException {
    owner.putRange(0, 50, VALUE_BYTES + 1);
    commitCheckpoint(owner);
    owner.putRange(50, 100, VALUE_BYTES + 1);
    if (isPartDamaged) {
      damageRange(parts.getLast());
    }
    var link = new StandbyLink(cluster.simulation, owner, addNodeWithoutDownloads());
    owner.putRange(100, 150, VALUE_BYTES + 1);

    long copiedBytes = link.sendDelta();
    cluster.simulation.runUntil(() -> !link.standby.isLoadingWorkingSet(), TestCluster.TIMEOUT);

    assertThat(copiedBytes).isLessThan((KEY_COUNT - HOT_KEY_COUNT / 2) * VALUE_BYTES);
    StoreClient promoted = link.promote();
    promoted.assertRange(0, 150, VALUE_BYTES + 1);
    promoted.assertRange(150, HOT_KEY_COUNT, VALUE_BYTES);
    assertThat(promoted.retryCount > 0).isEqualTo(isPartDamaged);
  }

  @Test
  void standbyLoadsTheEntriesThatEachBaseAdds() throws IOException {
    var link = new StandbyLink(cluster.simulation, owner, addNodeWithoutDownloads());
    link.sendDelta();
    for (int pass = 0; pass < 3; pass++) {
      owner.assertRange(HOT_KEY_COUNT, 2 * HOT_KEY_COUNT, VALUE_BYTES);
    }
    owner.store.prepareCheckpoints(sparseBundles::contains);

    link.commitCheckpoint(() -> {});
    cluster.simulation.runFor(Duration.ofSeconds(2));

    StoreClient promoted = link.promote();
    promoted.assertRange(0, 2 * HOT_KEY_COUNT, VALUE_BYTES);
    assertThat(promoted.retryCount).isZero();
  }

  @Test
  void standbyDiscardsReadsOfAnEarlierBase() throws IOException {
    ChangeFeed feed = owner.store.openChangeFeed().orElseThrow();
    owner.removeRange(0, KEY_COUNT);
    owner.checkpoint();
    cluster.simulation.runFor(Duration.ofSeconds(5));
    StoredState emptyState = commitCheckpoint(owner);
    assertThat(emptyState.runs()).isEmpty();
    long cut = feed.cutAtCheckpoint();
    TestCluster.Node node = cluster.addNode(64 << 10);
    StandbyStore standby = node.openStandby(TASK, feed.getBase(), null);
    standby.setRequired(true);

    // The reads are in flight, and most of the tombstones will be evicted before they end.
    while (feed.getLastReadCut() < cut) {
      standby.addChunk(feed.readChunk(1 << 20));
    }
    standby.rebase(cut, emptyState);
    cluster.simulation.runFor(Duration.ofSeconds(1));

    var reader = new StoreClient(cluster.simulation, node.engine, standby.getStore());
    for (int id = 0; id < HOT_KEY_COUNT; id++) {
      assertThat(reader.getNow(encodeKey(id))).isNull();
    }
  }

  @Test
  void saturatedHolderReadsThePartsOnlyForAMove() throws IOException {
    TestCluster.Node node = addNodeWithoutDownloads();
    node.scheduler.setForeground(() -> Foreground.RUNNABLE);
    var link = new StandbyLink(cluster.simulation, owner, node);
    link.sendDelta();
    assertThat(measureReadBytes(() -> {})).isLessThan(HOT_BYTES / 10);
    assertThat(link.standby.isLoadingWorkingSet()).isTrue();

    link.standby.setRequired(true);

    assertHotAfterPromotion(link, HOT_KEY_COUNT);
  }

  @Test
  void deltasCarryTheEntriesThatHaveBecomeHot() throws IOException {
    var link = new StandbyLink(cluster.simulation, owner, addNodeWithoutDownloads());
    link.sendDelta();
    cluster.simulation.runFor(Duration.ofMinutes(3));

    readRepeatedly(HOT_KEY_COUNT + 100);
    long sentBytes = link.sendDelta();
    readRepeatedly(HOT_KEY_COUNT + 200);
    sentBytes += link.sendDelta();

    assertThat(sentBytes).isBetween(200L * VALUE_BYTES, 250L * VALUE_BYTES);
    assertHotAfterPromotion(link, HOT_KEY_COUNT + 200);
  }

  @Test
  void deltasOmitTheEntriesOfAScan() throws IOException {
    var link = new StandbyLink(cluster.simulation, owner, addNodeWithoutDownloads());
    link.sendDelta();

    owner.assertRange(HOT_KEY_COUNT, HOT_KEY_COUNT + 200, VALUE_BYTES);

    assertThat(link.sendDelta()).isLessThan(VALUE_BYTES);
  }

  @Test
  void standbyReadsNoPartForTheEntriesOfItsDeltas() throws IOException {
    var link = new StandbyLink(cluster.simulation, owner, addNodeWithoutDownloads());
    link.sendDelta();
    cluster.simulation.runFor(Duration.ofSeconds(1));
    readRepeatedly(HOT_KEY_COUNT + 200);
    link.sendDelta();

    owner.store.prepareCheckpoints(_ -> false);
    link.commitCheckpoint(() -> {});

    long directoryBytes = (HOT_KEY_COUNT + 200L) * Long.BYTES;
    assertThat(measureReadBytes(() -> {})).isBetween(directoryBytes, directoryBytes + VALUE_BYTES);
    assertHotAfterPromotion(link, HOT_KEY_COUNT + 200);
  }

  @Test
  void hotEntriesRepeatNeitherTheSeedNorTheDeltas() throws IOException {
    owner.assertRange(0, 2 * HOT_KEY_COUNT, VALUE_BYTES);
    var link = new StandbyLink(cluster.simulation, owner, addNodeWithoutDownloads());
    link.sendDelta();
    owner.putRange(KEY_COUNT, KEY_COUNT + HOT_KEY_COUNT, VALUE_BYTES);
    owner.assertRange(KEY_COUNT, KEY_COUNT + HOT_KEY_COUNT, VALUE_BYTES);
    link.commitCheckpoint(() -> {});

    assertThat(link.sendDelta()).isLessThan(VALUE_BYTES);
  }

  @Test
  void moveLoadsTheEntriesThatTheStandbyHasEvicted() throws IOException {
    TestCluster.Node node = cluster.addNode(2 << 20);
    var link = new StandbyLink(cluster.simulation, owner, node);
    link.standby.setRequired(true);
    link.sendDelta();
    link.commitCheckpoint(() -> {});
    cluster.simulation.runFor(Duration.ofSeconds(1));
    link.standby.setRequired(false);
    StoreClient neighbor = node.open(new TaskId(7, 7), List.of());
    neighbor.putRange(0, 20_000, 4000);
    neighbor.store.close();
    node.getDisk().setCapacityBytes(DiskReserves.DOWNLOAD_BYTES - 1);

    assertThat(measureReadBytes(() -> link.standby.setRequired(true))).isGreaterThan(HOT_BYTES);

    assertHotAfterPromotion(link, HOT_KEY_COUNT);
  }

  @Test
  void standbySkipsRelocatedParts() throws IOException {
    var link = new StandbyLink(cluster.simulation, owner, addNodeWithoutDownloads());
    link.sendDelta();
    ObjectRange firstPart = parts.getLast();
    sparseBundles.add(firstPart.name());
    keepReading(owner, 0);
    assertThat(parts).doesNotContain(firstPart);

    assertThat(measureReadBytes(() -> link.commitCheckpoint(() -> {}))).isLessThan(HOT_BYTES / 4);
  }

  @Test
  void demotedStoreDoesNotReadItsOwnWorkingSet() throws IOException {
    var link = new StandbyLink(cluster.simulation, owner, addNodeWithoutDownloads());
    link.sendDelta();
    cluster.simulation.runUntil(() -> !link.standby.isLoadingWorkingSet(), TestCluster.TIMEOUT);
    StandbyStore demoted = owner.store.demote().orElseThrow();
    StoreClient promoted = link.promote();
    ObjectRange firstPart = parts.getLast();
    // No read could have ended by now.
    cluster.simulation.runFor(Duration.ofNanos(1));
    promoted.store.prepareCheckpoints(sparseBundles::contains);
    StoredState state = commitCheckpoint(promoted);
    assertThat(parts).hasSize(2).endsWith(firstPart);

    assertThat(measureReadBytes(() -> demoted.rebase(0, state))).isLessThan(HOT_BYTES / 4);
  }

  @Test
  void checkpointKeepsThePartsInFlight() throws IOException {
    ChangeFeed feed = owner.store.openChangeFeed().orElseThrow();
    StoredState nextState = commitCheckpoint(owner);
    StandbyStore standby = addNodeWithoutDownloads().openStandby(TASK, feed.getBase(), null);
    long startBytes = objectStore.getReadBytes();
    cluster.simulation.runUntil(
        () -> objectStore.getReadBytes() - startBytes > HOT_BYTES, TestCluster.TIMEOUT);
    assertThat(standby.isLoadingWorkingSet()).isTrue();

    assertThat(measureReadBytes(() -> standby.rebase(0, nextState))).isLessThan(HOT_BYTES / 4);
    assertThat(standby.getCachedBytes()).isGreaterThan(HOT_BYTES);
  }

  /** Returns what is read from the object store during {@code action} and the next 5 s. */
  private long measureReadBytes(StandbyLink.IoAction action) throws IOException {
    long startBytes = objectStore.getReadBytes();
    action.run();
    cluster.simulation.runFor(Duration.ofSeconds(5));
    return objectStore.getReadBytes() - startBytes;
  }

  private void readRepeatedly(int keyCount) {
    for (int pass = 0; pass < 3; pass++) {
      owner.assertRange(0, keyCount, VALUE_BYTES);
    }
  }

  private void assertHotAfterPromotion(StandbyLink link, int keyCount) {
    cluster.simulation.runUntil(() -> !link.standby.isLoadingWorkingSet(), TestCluster.TIMEOUT);
    StoreClient promoted = link.promote();
    promoted.assertRange(0, keyCount, VALUE_BYTES);
    assertThat(promoted.retryCount).isZero();
  }

  private TestCluster.Node addNodeWithoutDownloads() {
    TestCluster.Node node = cluster.addNode(8 << 20);
    node.getDisk().setCapacityBytes(DiskReserves.DOWNLOAD_BYTES - 1);
    return node;
  }

  private StoredState commitCheckpoint(StoreClient client) {
    StoredState state = cluster.simulation.await(client.startCheckpoint());
    client.store.confirmCheckpoint(state);
    parts = state.workingSet();
    return state;
  }

  private void damageRange(ObjectRange range) throws IOException {
    byte[] content = objectStore.get(range.name());
    content[(int) range.position() + range.length() - 1] ^= 1;
    objectStore.put(range.name(), content);
  }

  /** Ends with a save, so that the next one is not due for a while. */
  private void keepReading(StoreClient client, int firstId) {
    for (int round = 0; round < 4; round++) {
      readAndCheckpoint(client, firstId, firstId + HOT_KEY_COUNT);
    }
  }

  private void readAndCheckpoint(StoreClient client, int startId, int endId) {
    cluster.simulation.runFor(Duration.ofSeconds(30));
    for (int pass = 0; pass < 3; pass++) {
      client.assertRange(startId, endId, VALUE_BYTES);
    }
    client.store.prepareCheckpoints(sparseBundles::contains);
    cluster.simulation.runFor(Duration.ofSeconds(2));
    commitCheckpoint(client);
  }

  private StoreClient recoverOnNewNode() {
    StoredState state = commitCheckpoint(owner);
    owner.store.close();
    StoreClient recovered = addNodeWithoutDownloads().openInactive(TASK, 3, state.runs(), null);
    recovered.store.adoptWorkingSet(parts);
    recovered.store.activate();
    recovered.awaitWritable();
    return recovered;
  }
}
