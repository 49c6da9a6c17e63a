package dev.ebb.state.engine;

import static dev.ebb.state.engine.StoreClient.createValue;
import static dev.ebb.state.engine.StoreClient.encodeKey;
import static dev.ebb.state.engine.TestCluster.MAX_RUN_BYTES;
import static dev.ebb.state.engine.TestCluster.TASK;
import static dev.ebb.state.engine.TestCluster.sumSizes;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.codec.Encoder;
import dev.ebb.state.RunFile;
import dev.ebb.state.format.KeyHash;
import dev.ebb.state.format.KeyOrder;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.stream.Gatherers;
import org.junit.jupiter.api.Test;

final class MergeTest {
  private final TestCluster cluster = new TestCluster(1);
  private final TestCluster.Node node = cluster.addNode(64 << 20);
  private final StoreClient client = node.open(TASK, List.of());
  private long lastAbsentId;

  @Test
  void hotUpdatesDoNotRewriteColdRuns() {
    client.putRange(0, 1000, 2048);
    client.putRange(1000, 2000, 20);
    List<RunFile> coldRuns = checkpointAfterMerges();

    for (int round = 0; round < 50; round++) {
      client.putRange(1000, 2000, 20);
      assertThat(checkpointAfterMerges()).containsAll(coldRuns.subList(0, coldRuns.size() - 1));
    }

    assertThat(checkpointAfterMerges()).hasSizeLessThan(coldRuns.size() + 5);
  }

  @Test
  void runCountAndRunSizeStayBounded() {
    for (int start = 0; start < 20_000; start += 100) {
      client.putRange(start, start + 100, 50);
      readAbsentKeys(100);
      checkpointAfterMerges();
    }

    List<RunFile> runs = checkpointAfterMerges();
    // Each tier of eight of the 200 runs becomes one, and eight of those exceed MAX_RUN_BYTES.
    assertThat(runs).hasSizeLessThanOrEqualTo(200 / 8);
    assertThat(runs.stream().gather(Gatherers.windowSliding(8)))
        .allMatch(tier -> sumSizes(tier) > MAX_RUN_BYTES);
    assertThat(runs).allMatch(run -> run.sizeBytes() - run.indexBytes() < MAX_RUN_BYTES * 1.01);
    reopenStore(runs).assertRange(0, 20_000, 50);
  }

  @Test
  void bulkLoadIsRewrittenOnlyBeyondTheRunLimit() {
    var firstRuns = new ArrayList<RunFile>();
    for (int round = 0; round < 2 * MergePolicy.MAX_UNMERGED_RUN_COUNT; round++) {
      client.putRange(5 * round, 5 * round + 5, 2048);
      List<RunFile> runs = checkpointAfterMerges();
      if (round < MergePolicy.MAX_UNMERGED_RUN_COUNT) {
        firstRuns.add(runs.getLast());
        assertThat(runs).isEqualTo(firstRuns);
      }
      assertThat(runs).hasSizeLessThanOrEqualTo(MergePolicy.MAX_UNMERGED_RUN_COUNT);
    }
  }

  @Test
  void overwrittenAndRemovedValuesAreReclaimed() {
    for (int round = 0; round < 6; round++) {
      client.putRange(0, 1000, 2048);
      assertThat(sumSizes(checkpointAfterMerges())).isLessThan(1000 * 2048 * 5 / 2);
    }

    client.removeRange(0, 1000);

    assertThat(checkpointAfterMerges()).isEmpty();
  }

  @Test
  void smallRunsOfEarlierOwnersAreDownloadedAndMerged() {
    List<RunFile> runs = List.of();
    for (int id = 0; id < 20; id++) {
      StoreClient owner = cluster.addNode(1 << 20).openInactive(TASK, id + 2, runs, node);
      owner.store.activate();
      owner.putRange(id, id + 1, 10);
      owner.checkpoint();
      cluster.simulation.runFor(Duration.ofSeconds(30));
      runs = owner.checkpoint();
      owner.store.close();
    }

    assertThat(runs).hasSizeLessThan(8);
    reopenStore(runs).assertRange(0, 20, 10);
  }

  @Test
  void keysWithEqualHashesStayDistinct() {
    var hashes = new HashSet<Long>();
    for (int id = 0; id < 200; id++) {
      Encoder key = createCollidingKey(id);
      hashes.add(KeyOrder.computeHash(key));
      client.put(key, createValue(id, 100));
      client.put(createCollidingKey(id / 2), createValue(id / 2, 50));
      checkpointAfterMerges();
    }
    assertThat(hashes).hasSize(1);

    StoreClient reader = reopenStore(checkpointAfterMerges());
    for (int id = 0; id < 200; id++) {
      assertThat(reader.get(createCollidingKey(id)))
          .isEqualTo(createValue(id, id < 100 ? 50 : 100));
    }
    assertThat(reader.get(encodeKey(0))).isNull();
  }

  @Test
  void mergeThatSpansAnEpochChangeAddsNoRunOfTheOldEpoch() {
    for (int start = 0; start < 70; start += 10) {
      client.putRange(start, start + 10, 10);
      client.checkpoint();
    }
    client.putRange(70, 80, 10);
    var checkpoint = client.startCheckpoint();
    cluster.simulation.runUntil(() -> node.getDisk().listFiles().size() == 9, TestCluster.TIMEOUT);

    client.store.setEpoch(7);

    assertThat(cluster.simulation.await(checkpoint).runs()).hasSize(8);
    assertThat(checkpointAfterMerges()).singleElement().matches(run -> run.name().contains("/7-"));
  }

  @Test
  void checkpointNeedNotUploadALargeMerge() throws IOException {
    uploadLargeMerge();
    cluster.simulation.runFor(Duration.ofSeconds(1));
    int writeCount = cluster.simulation.getObjectStore().listWrittenNames().size();

    List<RunFile> runs = client.checkpoint();

    assertThat(cluster.simulation.getObjectStore().listWrittenNames()).hasSize(writeCount + 1);
    assertThat(runs).singleElement().matches(run -> !run.isBundled());
    reopenStore(runs).assertRange(0, 80, 2048);
  }

  @Test
  void cancelledMergeDeletesItsUpload() throws IOException {
    uploadLargeMerge();

    client.store.close();
    cluster.simulation.runFor(Duration.ofSeconds(1));

    assertThat(countObjects()).isEqualTo(8);
  }

  /** Runs until the merge of eight checkpointed runs has just been uploaded. */
  private void uploadLargeMerge() throws IOException {
    for (int first = 0; first < 8; first++) {
      for (int id = first; id < 80; id += 8) { // Runs with disjoint ranges would need no merge.
        client.putRange(id, id + 1, 2048);
      }
      client.checkpoint();
    }
    for (int index = 1; index <= 2000; index++) {
      Encoder key = encodeKey(40);
      key.writeInt(index);
      assertThat(client.get(key)).isNull();
    }
    client.putRange(80, 81, 1);
    client.checkpoint();
    for (int step = 0; countObjects() < 9; step++) {
      assertThat(step).isLessThan(100_000);
      cluster.simulation.runFor(Duration.ofNanos(1000));
    }
  }

  private void readAbsentKeys(int count) {
    for (int index = 0; index < count; index++) {
      assertThat(client.get(encodeKey(--lastAbsentId))).isNull();
    }
  }

  private int countObjects() throws IOException {
    return cluster.simulation.getObjectStore().listObjects("tasks/").size();
  }

  /** The second word cancels the hash of the first. */
  private static Encoder createCollidingKey(long id) {
    long multiplier = 0x9E3779B97F4A7C15L;
    long state = KeyHash.RUN_SEED ^ (id << Byte.SIZE);
    var key = new Encoder();
    key.writeLong(id << Byte.SIZE);
    key.writeLong((state * multiplier) ^ Math.unsignedMultiplyHigh(state, multiplier));
    key.writeInt(0);
    return key;
  }

  private List<RunFile> checkpointAfterMerges() {
    client.checkpoint();
    cluster.simulation.runFor(Duration.ofSeconds(1));
    return client.checkpoint();
  }

  private StoreClient reopenStore(List<RunFile> runs) {
    return cluster.addNode(1 << 20).open(TASK, runs);
  }
}
