package dev.ebb.state.engine;

import static dev.ebb.state.engine.StoreClient.createValue;
import static dev.ebb.state.engine.StoreClient.encodeKey;
import static dev.ebb.state.engine.TestCluster.TASK;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Encoder;
import dev.ebb.cluster.TaskId;
import dev.ebb.state.PrefixScan;
import dev.ebb.state.RunFile;
import dev.ebb.state.StoredState;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class IndexCacheTest {
  private static final int KEY_COUNT = 20_000;
  private static final int VALUE_LENGTH = 8;

  /** About a seventh of what the indexes and filters of {@link #KEY_COUNT} keys take. */
  private static final IndexLimits LIMITS = new IndexLimits(4, 512, 8 << 10);

  private final TestCluster cluster = new TestCluster(1);
  private final TestCluster.Node node = cluster.addNode(256 << 10, LIMITS);
  private final StoreClient client = node.open(TASK, List.of());

  @Test
  void ownersAndStandbysStayWithinTheLimits() {
    client.putRange(0, KEY_COUNT, VALUE_LENGTH);
    List<RunFile> runs = client.checkpoint();
    TestCluster.Node other = cluster.addNode(256 << 10, LIMITS);
    other.openStandby(TASK, new StoredState(runs, List.of()), null);
    assertWithinLimits(other);

    StoreClient remoteReader = other.openInactive(TASK, 2, runs, null);
    for (StoreClient reader : List.of(client, remoteReader)) {
      reader.assertRange(0, KEY_COUNT, VALUE_LENGTH);
      assertThat(reader.get(encodeKey(KEY_COUNT))).isNull();
    }

    assertThat(client.store.estimateFootprint().indexBytes())
        .isGreaterThan(3 * LIMITS.maxFilterBytes());
    assertWithinLimits(node);
    assertWithinLimits(other);
  }

  @Test
  void oneTransactionMayNeedMorePagesThanFit() {
    client.putRange(0, KEY_COUNT, VALUE_LENGTH);
    StoreClient reader =
        cluster.addNode(1 << 10, LIMITS).openInactive(TASK, 2, client.checkpoint(), null);

    reader.runTransaction(
        () -> {
          assertThat(reader.retryCount).isLessThan(2000);
          for (int id = 0; id < KEY_COUNT; id += 199) {
            assertThat(reader.getNow(encodeKey(id))).isEqualTo(createValue(id, VALUE_LENGTH));
          }
        });
  }

  @Test
  void scanCrossesPagesThatAreNotResident() {
    int keyCount = 3 * KEY_COUNT;
    for (int id = 0; id < keyCount; id++) {
      var key = new Encoder();
      key.writeByte(id % 3);
      key.writeInt(id);
      client.put(key, createValue(id, VALUE_LENGTH));
    }
    StoreClient reader =
        cluster.addNode(1 << 20, LIMITS).openInactive(TASK, 2, client.checkpoint(), null);

    PrefixScan scan = reader.store.openScan(Bytes.wrap(new byte[] {1}));
    var values = new ArrayList<Bytes>();
    while (!scan.isFinished()) {
      reader.runTransaction(() -> scan.readEntries().forEach(entry -> values.add(entry.value())));
    }

    assertThat(values).hasSize(KEY_COUNT);
    assertThat(new HashSet<>(values))
        .isEqualTo(
            IntStream.range(0, KEY_COUNT)
                .mapToObj(index -> createValue(3 * index + 1, VALUE_LENGTH))
                .collect(Collectors.toSet()));
  }

  @Test
  void corruptLocalIndexPagesAreFetched() throws IOException {
    client.putRange(0, KEY_COUNT, VALUE_LENGTH);
    cluster.simulation.runFor(Duration.ofSeconds(10));
    for (RunFile run : client.checkpoint()) {
      node.corruptFile(run, run.getIndexPosition() + 27); // The top byte of the first hash
      node.corruptFile(run, run.sizeBytes() - 4);
    }

    client.assertRange(0, KEY_COUNT, VALUE_LENGTH);
  }

  @Test
  void filtersOfAnIdleTaskMakeRoomForThoseOfABusyOne() {
    client.putRange(0, 2000, VALUE_LENGTH);
    client.checkpoint();
    StoreClient idle = node.open(new TaskId(1, 3), List.of());
    idle.putRange(0, KEY_COUNT, VALUE_LENGTH);
    idle.checkpoint();
    cluster.simulation.runFor(Duration.ofSeconds(10));
    assertThat(countWastedReads(10_000)).isGreaterThan(900);

    cluster.simulation.runFor(Duration.ofSeconds(2));

    assertThat(countWastedReads(20_000)).isLessThan(50);
    assertWithinLimits(node);
  }

  @Test
  void garbageIsEstimatedWithoutAnyResidentFilter() {
    StoreClient writer =
        cluster.addNode(64 << 20, new IndexLimits(4, 512, 0)).open(TASK, List.of());
    writer.putRange(0, 1000, 100);
    long liveBytes = TestCluster.sumSizes(writer.checkpoint());
    writer.putRange(1000, 2000, 100);
    writer.checkpoint();
    writer.putRange(0, 1000, 100);
    writer.checkpoint();
    cluster.simulation.runFor(Duration.ofSeconds(10));

    assertThat(writer.store.getStateBytes()).isGreaterThan(liveBytes * 29 / 10);
    assertThat(writer.store.estimateFootprint().liveBytes())
        .isBetween(liveBytes * 19 / 10, liveBytes * 21 / 10);
  }

  @Test
  void levelsWithoutFiltersAreMergedOnceLookupsHavePaidForIt() {
    StoreClient writer =
        cluster.addNode(64 << 20, new IndexLimits(4, 512, 0)).open(TASK, List.of());
    for (int start = 0; start < 3000; start += 1000) {
      writer.putRange(start, start + 1000, 100);
      writer.checkpoint();
    }
    cluster.simulation.runFor(Duration.ofSeconds(10));
    assertThat(groupRuns(writer)).hasSize(3);

    for (int id = 10_000; id < 15_000; id++) {
      assertThat(writer.get(encodeKey(id))).isNull();
    }
    cluster.simulation.runFor(Duration.ofSeconds(10));

    assertThat(groupRuns(writer)).singleElement().matches(level -> level.runs().size() == 2);
    writer.assertRange(0, 3000, 100);
  }

  private static List<Level> groupRuns(StoreClient reader) {
    return Level.groupRuns(((CachedTaskStore) reader.store).getRuns(), TestCluster.MAX_RUN_BYTES);
  }

  /** Looks up 1,000 absent keys. */
  private long countWastedReads(int firstId) {
    long initialCount = sumWastedReads();
    for (int id = firstId; id < firstId + 1000; id++) {
      assertThat(client.get(encodeKey(id))).isNull();
    }
    return sumWastedReads() - initialCount;
  }

  private long sumWastedReads() {
    return ((CachedTaskStore) client.store)
        .getRuns().stream().mapToLong(run -> run.resident.wastedReadCount).sum();
  }

  private static void assertWithinLimits(TestCluster.Node checked) {
    IndexCache indexes = checked.engine.getIndexCache();
    assertThat(indexes.getPageBytes()).isBetween(1L, LIMITS.maxPageBytes());
    assertThat(indexes.getFilterBytes()).isBetween(1L, LIMITS.maxFilterBytes());
  }
}
