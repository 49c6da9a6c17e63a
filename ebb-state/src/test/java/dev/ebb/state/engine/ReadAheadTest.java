package dev.ebb.state.engine;

import static dev.ebb.state.engine.StoreClient.createValue;
import static dev.ebb.state.engine.TestCluster.TASK;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Encoder;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class ReadAheadTest {
  private static final int OWNER_COUNT = 3;
  private static final int SEQUENCE_LENGTH = 80;
  private static final int VALUE_LENGTH = 1000;

  private final TestCluster cluster = new TestCluster(1);
  private final StoreClient writer = cluster.addNode(64 << 20).open(TASK, List.of());

  @BeforeEach
  void writeSequences() {
    for (int number = 0; number < SEQUENCE_LENGTH; number++) {
      for (int owner = 0; owner < OWNER_COUNT; owner++) {
        writer.put(createKey(owner, number), getInitialValue(owner, number));
      }
    }
    writer.checkpoint();
  }

  @Test
  void scanWaitsOncePerGrowingWindow() {
    StoreClient reader = openRemoteReader();

    for (int number = 0; number < SEQUENCE_LENGTH; number++) {
      assertThat(reader.get(createKey(1, number))).isEqualTo(getInitialValue(1, number));
    }

    assertThat(reader.retryCount).isLessThan(SEQUENCE_LENGTH / 10);
  }

  @Test
  void firstEntryStartsAWindowAfterOtherSequencesWereScanned() {
    StoreClient reader = openRemoteReader();
    for (int number = 0; number < SEQUENCE_LENGTH; number++) {
      reader.get(createKey(1, number));
    }

    reader.get(createKey(2, 0));

    assertThat(reader.getNow(createKey(2, 15))).isEqualTo(getInitialValue(2, 15));
  }

  @Test
  void slowSequentialReaderDoesNotWait() {
    StoreClient reader = openRemoteReader();
    reader.get(createKey(1, 0));
    reader.get(createKey(1, 1));

    for (int number = 1; number < SEQUENCE_LENGTH; number++) {
      assertThat(reader.getNow(createKey(1, number))).isEqualTo(getInitialValue(1, number));
      cluster.simulation.runFor(Duration.ofMillis(200));
    }
  }

  @Test
  void stopsWhileTheCacheEvictsTheSuccessorsAndResumesForAScan() {
    TestCluster.Node node = cluster.addNode(1 << 20);
    node.getDisk().setCapacityBytes(DiskReserves.DOWNLOAD_BYTES - 1);
    StoreClient reader = node.openInactive(TASK, 2, writer.checkpoint(), null);
    assertThat(countWindows(reader, 10)).isEqualTo(10);
    countWindows(reader, 30);

    assertThat(countWindows(reader, 20)).isLessThanOrEqualTo(5);

    reader.retryCount = 0;
    for (int number = 0; number < SEQUENCE_LENGTH; number++) {
      reader.get(createKey(1, number));
    }
    assertThat(reader.retryCount).isLessThan(SEQUENCE_LENGTH / 3);
  }

  @Test
  void loadsNoSuccessorIfThePredecessorWasUsedLongAgo() {
    StoreClient reader = openRemoteReader();
    reader.get(createKey(1, 11));
    reader.get(createKey(1, 10));
    long cachedBytes = reader.store.getCachedBytes();
    cluster.simulation.runFor(Duration.ofMinutes(1));

    reader.get(createKey(1, 11));
    cluster.simulation.runFor(Duration.ofSeconds(1));

    assertThat(reader.store.getCachedBytes()).isEqualTo(cachedBytes);
  }

  @Test
  void scatteredReadsCacheOnlyTheirOwnEntries() {
    StoreClient reader = openRemoteReader();

    for (int number = 0; number < SEQUENCE_LENGTH; number += 10) {
      reader.get(createKey(1, number));
      reader.get(createKey(1, number));
    }
    cluster.simulation.runFor(Duration.ofSeconds(1));

    assertThat(reader.store.getCachedBytes()).isLessThan(12 * VALUE_LENGTH);
  }

  @Test
  void windowNeverReplacesNewerValues() {
    writer.put(createKey(1, 20), createValue(-1, 10));
    writer.runTransaction(() -> writer.store.remove(createKey(1, 21)));
    StoreClient reader = openRemoteReader();
    reader.get(createKey(1, 18));
    reader.get(createKey(1, 17));
    cluster.simulation.runFor(Duration.ofMinutes(1));

    reader.store.preload(createKey(1, 19));
    reader.put(createKey(1, 22), createValue(-2, 10));
    cluster.simulation.runFor(Duration.ofSeconds(1));

    assertThat(reader.getNow(createKey(1, 23))).isEqualTo(getInitialValue(1, 23));
    assertThat(reader.get(createKey(1, 20))).isEqualTo(createValue(-1, 10));
    assertThat(reader.get(createKey(1, 21))).isNull();
    assertThat(reader.get(createKey(1, 22))).isEqualTo(createValue(-2, 10));
  }

  /** Returns in how many rounds entry 11 brought 14. No round reads 12, which is the sample. */
  private int countWindows(StoreClient reader, int roundCount) {
    int windowCount = 0;
    for (int round = 0; round < roundCount; round++) {
      reader.store.preload(createKey(1, 10));
      cluster.simulation.runFor(Duration.ofSeconds(1));
      reader.store.preload(createKey(1, 11));
      cluster.simulation.runFor(Duration.ofSeconds(1));
      reader.retryCount = 0;
      reader.get(createKey(1, 14));
      windowCount += reader.retryCount == 0 ? 1 : 0;
      evictEntries(reader, round);
    }
    return windowCount;
  }

  /** Reads absent keys, whose tombstones exceed the cache several times. */
  private void evictEntries(StoreClient reader, int round) {
    for (int index = 0; index < 400; index++) {
      var key = new Encoder();
      key.writeRaw(new byte[8000], 0, 8000);
      key.writeInt(round * 1000 + index);
      key.writeByte(-1);
      reader.get(key);
    }
    cluster.simulation.runFor(Duration.ofSeconds(12)); // Fetched blocks are kept for 10 s.
  }

  /** An inactive store downloads nothing. */
  private StoreClient openRemoteReader() {
    return cluster.addNode(1 << 20).openInactive(TASK, 2, writer.checkpoint(), null);
  }

  private static Bytes getInitialValue(int owner, int number) {
    return createValue(1000L * owner + number, VALUE_LENGTH);
  }

  private static Encoder createKey(int owner, int number) {
    var key = new Encoder();
    key.writeByte(0);
    key.writeVarLong(owner);
    key.writeSignedVarLong(number);
    return key;
  }
}
