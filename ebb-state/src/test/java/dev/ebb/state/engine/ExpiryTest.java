package dev.ebb.state.engine;

import static dev.ebb.state.engine.StoreClient.encodeKey;
import static dev.ebb.state.engine.TestCluster.TASK;
import static dev.ebb.state.engine.TestCluster.sumSizes;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import dev.ebb.state.DeadlineReader;
import dev.ebb.state.RunFile;
import dev.ebb.state.StoredState;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Each value here starts with its deadline. */
final class ExpiryTest {
  private static final int ENTRY_COUNT = 200;

  private final TestCluster cluster = new TestCluster(1);
  private StoreClient client = openOnNewNode(List.of());

  @Test
  void entriesThatExpireBeforeTheirFlushAreNeverWritten() {
    putRange(0, ENTRY_COUNT, 10);
    client.store.advanceExpiryTime(10);

    assertThat(client.checkpoint()).isEmpty();
  }

  @Test
  void expiredEntryStillHidesAnOlderValue() {
    putRange(0, ENTRY_COUNT, DeadlineReader.NEVER);
    client.checkpoint();
    putRange(0, 1, 10);
    client.store.advanceExpiryTime(10);

    client = openOnNewNode(client.checkpoint());

    assertThat(client.get(encodeKey(0))).isNull();
    assertRange(1, ENTRY_COUNT, DeadlineReader.NEVER);
  }

  @Test
  void runExpiresWithoutWritesAndWithoutARewriteOfNewerRuns() {
    putRange(0, ENTRY_COUNT, 10);
    client.checkpoint();
    putRange(ENTRY_COUNT, 2 * ENTRY_COUNT, 20);
    List<RunFile> runs = client.checkpoint();

    assertThat(checkpointAt(9)).isEqualTo(runs);
    assertThat(checkpointAt(10)).containsExactly(runs.getLast());
    assertThat(checkpointAt(20)).isEmpty();
  }

  @Test
  void nextOwnerDropsRunsThatItHasNeverRead() {
    putRange(0, ENTRY_COUNT, 10);
    putRange(ENTRY_COUNT, ENTRY_COUNT + 5, 20);
    long initialBytes = sumSizes(client.checkpoint());
    putRange(2 * ENTRY_COUNT, 3 * ENTRY_COUNT, DeadlineReader.NEVER);
    client = openOnNewNode(client.checkpoint());

    List<RunFile> runs = checkpointAt(10);

    assertThat(runs.getFirst().sizeBytes()).isLessThan(initialBytes / 10);
    assertRange(ENTRY_COUNT, ENTRY_COUNT + 5, 20);
  }

  @Test
  void nextOwnerDropsOneExpiredEntryAmongPermanentOnes() {
    putRange(0, 100, DeadlineReader.NEVER);
    putRange(100, 101, 10);
    putRange(101, 102, 1_000_000);
    client = openOnNewNode(client.checkpoint());

    checkpointAt(10);
    checkpointAt(10);
    List<RunFile> runs = checkpointAt(10);
    client = openOnNewNode(runs);

    assertThat(client.get(encodeKey(100))).isNull();
    assertRange(101, 102, 1_000_000);
    assertRange(0, 100, DeadlineReader.NEVER);
    checkpointAt(10);
    assertThat(checkpointAt(10)).as("the runs after further time").isEqualTo(runs);
  }

  @Test
  void checkpointKeepsWhatExpiresAfterItsCapture() {
    TestCluster.Node node = cluster.addNode(64 << 20);
    client = open(node, List.of());
    putRange(0, ENTRY_COUNT, 10);
    client.checkpoint();
    putRange(ENTRY_COUNT, 2 * ENTRY_COUNT, 10);

    // The flush waits for its retry, while a merge could finish.
    node.getDisk().setCapacityBytes(0);
    CompletableFuture<StoredState> captured = client.startCheckpoint();
    cluster.simulation.runFor(Duration.ofMillis(1900));
    node.getDisk().setCapacityBytes(Long.MAX_VALUE);
    client.store.advanceExpiryTime(10);
    client = openOnNewNode(cluster.simulation.await(captured).runs());

    assertRange(0, 2 * ENTRY_COUNT, 10);
  }

  private StoreClient openOnNewNode(List<RunFile> runs) {
    return open(cluster.addNode(64 << 20), runs);
  }

  private static StoreClient open(TestCluster.Node node, List<RunFile> runs) {
    StoreClient opened = node.open(TASK, runs);
    opened.store.setDeadlineReader(
        (array, _, _, offset, length) -> new Decoder(new Bytes(array, offset, length)).readLong());
    return opened;
  }

  private List<RunFile> checkpointAt(long time) {
    client.store.advanceExpiryTime(time);
    cluster.simulation.runFor(Duration.ofSeconds(30));
    return client.checkpoint();
  }

  private void putRange(int start, int end, long deadline) {
    for (int id = start; id < end; id++) {
      client.put(encodeKey(id), createValue(deadline));
    }
  }

  private void assertRange(int start, int end, long deadline) {
    for (int id = start; id < end; id++) {
      assertThat(client.get(encodeKey(id))).as("key %d", id).isEqualTo(createValue(deadline));
    }
  }

  private static Bytes createValue(long deadline) {
    var value = new Encoder();
    value.writeLong(deadline);
    value.writeRaw(new byte[500], 0, 500);
    return value.asBytes();
  }
}
