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
