package dev.ebb.state.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.codec.Encoder;
import dev.ebb.state.RunFile;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A store has 1 MB of ordinary entries, and 8 MB of archival ones. */
final class ArchivalRunsTest {
  private static final byte ARCHIVAL_BYTE = 100;
  private static final int STATE_KEY_COUNT = 1000;
  private static final int STATE_VALUE_BYTES = 1000;
  private static final int CHUNK_COUNT = 1000;
  private static final int CHUNK_BYTES = 8000;

  private final TestCluster cluster = new TestCluster(1);
  private final TestCluster.Node node = cluster.addNode(512 << 10);
  private final StoreClient client = node.open(TestCluster.TASK, List.of());
  private List<RunFile> runs;

  @BeforeEach
  void writeEntries() {
    client.store.markArchival(ARCHIVAL_BYTE);
    client.putRange(0, STATE_KEY_COUNT, STATE_VALUE_BYTES);
    for (int chunk = 0; chunk < CHUNK_COUNT; chunk++) {
      client.put(encodeChunkKey(chunk), StoreClient.createValue(chunk, CHUNK_BYTES));
    }
    cluster.simulation.runFor(Duration.ofMinutes(1));
    runs = client.checkpoint();
  }

  @Test
  void footprintOmitsTheArchivalEntries() {
    assertThat(client.store.estimateFootprint().liveBytes()).isBetween(900_000L, 1_300_000L);
  }

  @Test
  void fullDiskEvictsOnlyTheArchivalRuns() {
    node.getDisk().setCapacityBytes(DiskReserves.UNUSED_FILE_BYTES);
    cluster.simulation.runFor(Duration.ofSeconds(10));

    assertThat(DiskReserves.UNUSED_FILE_BYTES - node.getDisk().getUsableBytes())
        .isBetween(800_000L, 1_500_000L);
    assertChunks(client);
  }

  @Test
  void nextOwnerCopiesOnlyTheOtherRuns() {
    TestCluster.Node next = cluster.addNode(512 << 10);
    next.getDisk().setCapacityBytes(1L << 40);
    StoreClient moved = next.openInactive(TestCluster.TASK, 2, runs, node);
    moved.store.markArchival(ARCHIVAL_BYTE);
    moved.store.activate();
    cluster.simulation.runFor(Duration.ofMinutes(2));

    assertThat((1L << 40) - next.getDisk().getUsableBytes()).isBetween(800_000L, 1_500_000L);
    assertChunks(moved);
  }

  private static void assertChunks(StoreClient reader) {
    for (int chunk = 0; chunk < CHUNK_COUNT; chunk++) {
      assertThat(reader.get(encodeChunkKey(chunk)))
          .isEqualTo(StoreClient.createValue(chunk, CHUNK_BYTES));
    }
  }

  private static Encoder encodeChunkKey(int chunk) {
    var key = new Encoder();
    key.writeByte(ARCHIVAL_BYTE);
    key.writeVarLong(chunk);
    return key;
  }
}
