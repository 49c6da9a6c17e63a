package dev.ebb.state.engine;

import static dev.ebb.state.engine.StoreClient.createValue;
import static dev.ebb.state.engine.StoreClient.encodeKey;
import static dev.ebb.state.engine.TestCluster.TASK;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.cluster.TaskId;
import dev.ebb.state.BulkRead;
import dev.ebb.state.RunFile;
import dev.ebb.state.StateUnavailableException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The stores here are inactive, and so download no run: each block is a remote read. */
final class ReadBudgetTest {
  private static final long MAX_BYTES = MemoryManager.getMaxReadBytes(TestCluster.MAX_RUN_BYTES);
  private static final int VALUE_BYTES = 200 << 10;
  private static final int VALUE_COUNT = 300;
  private static final int VALUES_PER_READ = 20;

  private final TestCluster cluster = new TestCluster(1);
  private final List<RunFile> runs = writeValues();
  private final TestCluster.Node node = cluster.addNode(1 << 20);
  private long maxHeldBytes;

  ReadBudgetTest() {
    node.machine.getLoop().schedulePeriodically(Duration.ofMillis(1), this::measureHeldBytes);
  }

  @Test
  void releasesWhatQueriesHaveLoaded() {
    StoreClient reader = node.openInactive(TASK, 2, runs, null);

    for (int start = 0; start < VALUE_COUNT; start += VALUES_PER_READ) {
      while (!tryReadValues(reader, start, VALUES_PER_READ)) {
        cluster.simulation.runFor(Duration.ofMillis(1));
      }
    }
    assertThat(maxHeldBytes).isLessThan(MAX_BYTES * 5 / 4);

    cluster.simulation.runFor(Duration.ofSeconds(15));
    assertThat(node.engine.getHeldReadBytes()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readsOfManyStoresTakeTurns(boolean isTransaction) {
    var pending = new ArrayList<StoreClient>();
    for (int shard = 0; shard < 40; shard++) {
      pending.add(node.openInactive(new TaskId(9, shard), 2, runs, null));
    }

    List.copyOf(pending)
        .forEach(reader -> retryRead(reader, isTransaction, () -> pending.remove(reader)));
    cluster.simulation.runUntil(pending::isEmpty, Duration.ofSeconds(60));

    assertThat(maxHeldBytes).isBetween(MAX_BYTES / 2, 2 * MAX_BYTES);
  }

  @Test
  void oneTransactionMayExceedTheBudget() {
    StoreClient reader = node.openInactive(TASK, 2, runs, null);

    reader.runTransaction(() -> readValues(reader, 0, VALUE_COUNT));

    assertThat(maxHeldBytes).isGreaterThan(MAX_BYTES);
    reader.store.close();
    assertThat(node.engine.getHeldReadBytes()).isZero();
  }

  private List<RunFile> writeValues() {
    StoreClient writer = cluster.addNode(64 << 20).open(TASK, List.of());
    writer.putRange(0, VALUE_COUNT, VALUE_BYTES);
    List<RunFile> written = writer.checkpoint();
    writer.store.close();
    return written;
  }

  private void measureHeldBytes() {
    maxHeldBytes = Math.max(maxHeldBytes, node.engine.getHeldReadBytes());
  }

  private void retryRead(StoreClient reader, boolean isTransaction, Runnable onRead) {
    boolean isRead = tryReadValues(reader, 0, VALUES_PER_READ);
    if (isTransaction && isRead) {
      reader.store.commit();
    } else if (isTransaction) {
      reader.store.rollback();
    }
    if (isRead) {
      onRead.run();
    } else if (isTransaction) {
      reader.store.whenReadsComplete(() -> retryRead(reader, isTransaction, onRead));
    } else {
      node.machine
          .getLoop()
          .schedule(Duration.ofMillis(1), () -> retryRead(reader, isTransaction, onRead));
    }
  }

  private static boolean tryReadValues(StoreClient reader, int firstId, int count) {
    try {
      readValues(reader, firstId, count);
      return true;
    } catch (StateUnavailableException _) {
      return false;
    }
  }

  private static void readValues(StoreClient reader, int firstId, int count) {
    try {
      IntStream.range(firstId, firstId + count)
          .forEach(id -> reader.store.read(encodeKey(id), 0, new byte[0], 0));
    } catch (StateUnavailableException e) {
      reader.store.requestEntries(
          new BulkRead(count, index -> encodeKey(firstId + index).asBytes(), null));
      throw e;
    }
    assertThat(reader.getNow(encodeKey(firstId))).isEqualTo(createValue(firstId, VALUE_BYTES));
  }
}
