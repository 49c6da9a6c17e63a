package dev.ebb.state.engine;

import static dev.ebb.state.engine.StoreClient.encodeKey;
import static dev.ebb.state.engine.TestCluster.TASK;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.cluster.io.ObjectRange;
import dev.ebb.cluster.io.ObjectStore;
import dev.ebb.state.RunFile;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class WorkingSetTest {
  private static final int KEY_COUNT = 4000;
  private static final int HOT_KEY_COUNT = 1000;
  private static final int VALUE_BYTES = 200;

  private final TestCluster cluster = new TestCluster(1);
  private final ObjectStore objectStore = cluster.simulation.getObjectStore();
  private final StoreClient owner = cluster.addNode(8 << 20).open(TASK, List.of());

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
    owner.removeRange(0, KEY_COUNT * 3 / 4);
    owner.checkpoint();
    cluster.simulation.runFor(Duration.ofSeconds(5));
    assertThat(TestCluster.sumSizes(owner.checkpoint())).isLessThan(KEY_COUNT * VALUE_BYTES / 3);

    StoreClient recovered = recoverOnNewNode();

    assertThat(parts).isNotEmpty();
    for (int id = 0; id < HOT_KEY_COUNT; id++) {
      assertThat(recovered.get(encodeKey(id))).isNull();
    }
  }

  @Test
  void damagedPartIsIgnored() throws IOException {
    ObjectRange part = parts.getFirst();
    byte[] content = objectStore.get(part.name());
    content[(int) part.position() + part.length() - 1] ^= 1;
    objectStore.put(part.name(), content);

    recoverOnNewNode().assertRange(0, KEY_COUNT, VALUE_BYTES);
  }

  @Test
  void partsAreReplacedOnlyWhenTheHotKeysOrTheOwnerChange() throws IOException {
    List<ObjectRange> firstParts = parts;
    keepReading(owner, 0);
    assertThat(parts).hasSize(1).isEqualTo(firstParts);

    keepReading(owner, HOT_KEY_COUNT);
    List<ObjectRange> secondParts = parts;
    assertThat(secondParts).hasSize(1).isNotEqualTo(firstParts);

    keepReading(recoverOnNewNode(), HOT_KEY_COUNT);
    assertThat(parts).hasSize(1).isNotEqualTo(secondParts);
  }

  @Test
  void partInASparseBundleIsWrittenAgain() {
    sparseBundles.add(parts.getFirst().name());

    keepReading(owner, 0);

    assertThat(parts).singleElement().extracting(ObjectRange::name).isNotIn(sparseBundles);
  }

  /** Ends with a save, so that the next one is not due for a while. */
  private void keepReading(StoreClient client, int firstId) {
    for (int round = 0; round < 4; round++) {
      cluster.simulation.runFor(Duration.ofSeconds(30));
      for (int pass = 0; pass < 3; pass++) {
        client.assertRange(firstId, firstId + HOT_KEY_COUNT, VALUE_BYTES);
      }
      client.store.prepareCheckpoints(sparseBundles::contains);
      cluster.simulation.runFor(Duration.ofSeconds(2));
      parts = cluster.simulation.await(client.startCheckpoint()).workingSet();
    }
  }

  private StoreClient recoverOnNewNode() {
    List<RunFile> runs = owner.checkpoint();
    owner.store.close();
    StoreClient recovered = cluster.addNode(8 << 20).openInactive(TASK, 2, runs, null);
    recovered.store.adoptWorkingSet(parts);
    recovered.store.activate();
    recovered.awaitWritable();
    return recovered;
  }
}
