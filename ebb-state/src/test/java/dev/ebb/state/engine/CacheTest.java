package dev.ebb.state.engine;

import static dev.ebb.state.engine.StoreClient.createValue;
import static dev.ebb.state.engine.StoreClient.encodeKey;
import static dev.ebb.state.engine.TestCluster.TASK;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Encoder;
import dev.ebb.cluster.TaskId;
import dev.ebb.state.TaskStore;
import dev.ebb.state.engine.TestCluster.Node;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class CacheTest {
  private static final int CACHE_BYTES = 1 << 20;

  private final TestCluster cluster = new TestCluster(1);
  private final Node node = cluster.addNode(CACHE_BYTES);
  private final StoreClient client = node.open(TASK, List.of());

  @Test
  void spillsWithinTheBudgetWhileTheObjectStoreIsDown() {
    cluster.setObjectStoreAvailable(false);
    for (int start = 0; start < 4000; start += 100) {
      client.putRange(start, start + 100, 2048);
      assertThat(node.engine.getCachedBytes()).isLessThan(CACHE_BYTES * 5 / 4);
    }
    client.assertRange(0, 4000, 2048);
  }

  @Test
  void memoryMovesBetweenTasksAndValueSizes() {
    client.putRange(0, 30_000, 4);
    client.checkpoint();
    assertThat(client.store.getCachedBytes()).isGreaterThan(CACHE_BYTES / 2);

    StoreClient other = node.open(new TaskId(1, 3), List.of());
    other.putRange(0, 3000, 2048);

    assertThat(client.store.getCachedBytes()).isLessThan(CACHE_BYTES / 100);
    client.assertRange(0, 30_000, 4);
  }

  @Test
  void hotEntriesSurviveABulkLoad() {
    StoreClient writer = cluster.addNode(CACHE_BYTES).open(new TaskId(2, 0), List.of());
    writer.putRange(0, 2000, 40);
    // An inactive store has no local files, so each eviction would show as a retry.
    StoreClient reader = node.openInactive(new TaskId(2, 0), 2, writer.checkpoint(), null);
    reader.assertRange(0, 2000, 40);
    reader.assertRange(0, 2000, 40);
    reader.retryCount = 0;

    for (int start = 0; start < 3000; start += 300) {
      client.putRange(start, start + 300, 2048);
      cluster.simulation.runFor(Duration.ofSeconds(15));
      reader.assertRange(0, 2000, 40);
    }

    assertThat(reader.retryCount).isZero();
  }

  @Test
  void smallEntriesOutlastLargeOnes() {
    StoreClient small = node.open(new TaskId(2, 0), List.of());
    small.putRange(0, 2000, 40);
    small.checkpoint();
    long cachedBytes = small.store.getCachedBytes();

    client.putRange(0, 3 * CACHE_BYTES / 2048, 2048);

    assertThat(small.store.getCachedBytes()).isEqualTo(cachedBytes);
  }

  @Test
  void storeThatCannotSpillBlocksOnlyItself() {
    Bytes value = createValue(0, CACHE_BYTES);
    // A store does not spill within a transaction.
    client.store.put(encodeKey(0), value.array(), 0, value.length());

    node.open(new TaskId(1, 3), List.of()).putRange(0, 1000, 2048);
    assertThat(client.store.isWritable()).isFalse();

    client.store.commit();
    client.awaitWritable();
    assertThat(client.get(encodeKey(0))).isEqualTo(value);
  }

  @Test
  void boundsTheLargeWritesOfStoresThatWereWithinTheirShares() {
    Bytes value = createValue(0, 8 << 20);
    List<TaskStore> stores =
        IntStream.range(0, 24)
            .mapToObj(shard -> node.open(new TaskId(2, shard), List.of()).store)
            .toList();

    for (TaskStore store : stores) {
      if (store.isWritable()) {
        store.put(encodeKey(0), value.array(), 0, value.length());
        store.commit();
      }
    }

    assertThat(node.engine.getCachedBytes()).isLessThan(160 << 20);
    client.awaitWritable();
  }

  @Test
  void rollbackLeavesNoChanges() {
    client.putRange(0, 2, 10);
    assertThat(client.store.hasChanges()).isTrue();
    client.checkpoint();

    client.store.put(encodeKey(0), new byte[500], 0, 500);
    client.store.remove(encodeKey(1));
    client.store.put(encodeKey(2), new byte[1], 0, 1);
    assertThatThrownBy(client::startCheckpoint).hasMessageContaining("uncommitted writes");
    client.store.rollback();

    assertThat(client.store.hasChanges()).isFalse();
    client.assertRange(0, 2, 10);
    assertThat(client.get(encodeKey(2))).isNull();
  }

  @Test
  void storesTheLongestKeyWithALargeValue() {
    var key = new Encoder();
    key.extend(TaskStore.MAX_KEY_BYTES);
    Bytes value = createValue(1, 5 << 20);
    client.put(key, value);

    assertThat(cluster.addNode(CACHE_BYTES).open(TASK, client.checkpoint()).get(key))
        .isEqualTo(value);
    key.writeByte(0);
    assertThatThrownBy(() -> client.store.remove(key))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("131072 bytes");
  }

  @Test
  void transactionSavesEachEntryOnlyAFewTimes() {
    client.putRange(0, 3, 1000);
    var savedCount = new AtomicInteger();
    Runnable writes =
        () -> {
          for (int index = 0; index < 30_000; index++) {
            Bytes value = createValue(index, index == 15_000 ? 1500 : 1000);
            client.store.put(encodeKey(index % 4), value.array(), 0, value.length());
          }
        };

    writes.run();
    client.store.rollback();
    client.assertRange(0, 3, 1000);
    assertThat(client.get(encodeKey(3))).isNull();

    client.store.observeWrites(_ -> savedCount.incrementAndGet());
    client.runTransaction(writes);
    assertThat(savedCount).hasValueLessThan(100);
    assertThat(client.get(encodeKey(3))).isEqualTo(createValue(29_999, 1000));
  }

  @Test
  void transactionThatRemovesAndWritesOneValueReusesItsEntry() {
    client.putRange(0, 1, 100_000);
    Bytes value = createValue(1, 100_000);

    for (int index = 0; index < 1000; index++) {
      client.store.remove(encodeKey(0));
      client.store.put(encodeKey(0), value.array(), 0, value.length());
    }

    assertThat(client.store.getCachedBytes()).isLessThan(8 << 20);
    client.store.rollback();
    client.assertRange(0, 1, 100_000);
  }
}
