package dev.ebb.worker.input;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.Message;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Decoder;
import dev.ebb.runtime.keyed.TaskStates;
import dev.ebb.state.StateUnavailableException;
import dev.ebb.worker.format.Input;
import dev.ebb.worker.format.ProducerPosition;
import dev.ebb.worker.format.TaskSnapshot;
import dev.ebb.worker.input.ProducerTable.Verdict;
import dev.ebb.worker.topic.ProduceResult;
import dev.ebb.worker.topic.ProducerBatch;
import dev.ebb.worker.topic.RecordFingerprint;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Starts new epochs for producers whose unconfirmed batches are not all in memory. */
class ProducerHistoryTest {
  private static final long TIMESTAMP_MS = 1000;

  private final ColdArchive archive = new ColdArchive();
  private ProducerTable table = new ProducerTable(TaskSnapshot.EMPTY, archive);
  private long nowMs = TIMESTAMP_MS;
  private long nextOtherId = 100;

  @Test
  void acceptsNewRecordsWithAConstantTimestampAfterManyConnections() {
    for (int sequence = 0; sequence < 100; sequence++) {
      admitBatch(createBatch(1, 0, sequence, "value" + sequence, TIMESTAMP_MS));
    }

    for (int sequence = 0; sequence < 100; sequence++) {
      assertThat(classifyNewEpoch(1, "value" + sequence)).isEqualTo(Verdict.POSSIBLE_DUPLICATE);
    }
    assertThat(classifyNewEpoch(1, "new")).isEqualTo(Verdict.NEXT);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void ignoresTheFutureTimestampOfAnotherProducer(boolean isReplayedCold) {
    admitBatch(createBatch(1, 0, 0, "future", Long.MAX_VALUE / 4));
    admitBatch(createBatch(2, 0, 0, "first", TIMESTAMP_MS));
    for (int index = 0; index < ProducerTable.MAX_PRODUCER_COUNT; index++) {
      admitBatch(createBatch(3 + index, 0, 0, "other", TIMESTAMP_MS));
    }
    archive.isCold = isReplayedCold;
    admitBatch(createBatch(2, 0, 1, "second", TIMESTAMP_MS));
    archive.isCold = false;

    assertThat(classifyNewEpoch(2, "first")).isEqualTo(Verdict.POSSIBLE_DUPLICATE);
    assertThat(classifyNewEpoch(2, "second")).isEqualTo(Verdict.POSSIBLE_DUPLICATE);
    assertThat(classifyNewEpoch(2, "new")).isEqualTo(Verdict.NEXT);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void admitsOnlyCertainlyNewRecordsOfATrimmedProducer(boolean isResharded) {
    ProducerBatch first = createBatch(1, 0, 0, "first", TIMESTAMP_MS);
    admitBatch(first);
    admitOtherProducers(ProducerTable.MAX_PRODUCER_COUNT);
    passRetention();
    if (isResharded) {
      reshardTable();
    }

    assertThat(archive.findPosition(1)).isNull();
    assertThat(classifyBatch(first)).isEqualTo(Verdict.POSSIBLE_DUPLICATE);
    assertThat(classifyNewEpoch(1, "first")).isEqualTo(Verdict.POSSIBLE_DUPLICATE);
    ProducerBatch kafkaJsRetry =
        createBatch(1, 0, 0, "first", nowMs).withSession(1, RecordFingerprint.ofRequest(nowMs, 7));
    assertThat(classifyBatch(kafkaJsRetry)).isEqualTo(Verdict.POSSIBLE_DUPLICATE);
    assertThat(classifyBatch(createBatch(1, 0, 1, "new", nowMs))).isEqualTo(Verdict.AFTER_GAP);
    assertThat(classifyBatch(createBatch(1, 1, 0, "new", nowMs))).isEqualTo(Verdict.NEXT);
    assertThat(classifyBatch(createBatch(nextOtherId, 0, 0, "backfill", 0)))
        .isEqualTo(Verdict.NEXT);
  }

  @Test
  void trimsNoProducerThatHasWrittenAgainOrHasAFastClock() {
    admitBatch(createBatch(1, 0, 0, "future", Long.MAX_VALUE / 4));
    admitBatch(createBatch(2, 0, 0, "first", TIMESTAMP_MS));
    admitBatch(createBatch(3, 0, 0, "only", TIMESTAMP_MS));
    admitOtherProducers(ProducerTable.MAX_PRODUCER_COUNT);
    nowMs += TrimQueue.RETENTION.toMillis() / 2;
    admitBatch(createBatch(2, 0, 1, "second", TIMESTAMP_MS));
    admitOtherProducers(ProducerTable.MAX_PRODUCER_COUNT);
    nowMs += TrimQueue.RETENTION.toMillis() / 2;
    admitOtherProducers(10);

    assertThat(archive.findPosition(1)).isNotNull();
    assertThat(classifyBatch(createBatch(2, 0, 2, "third", TIMESTAMP_MS))).isEqualTo(Verdict.NEXT);
    assertThat(archive.findPosition(3)).isNull();
  }

  @Test
  void trimsAReshardedArchiveOnceItIsReadable() {
    admitBatch(createBatch(1, 0, 0, "first", TIMESTAMP_MS));
    admitOtherProducers(1);
    reshardTable();
    passRetention();
    archive.isCold = true;
    passRetention();
    archive.isCold = false;
    assertThat(archive.findPosition(1)).isNotNull();

    admitOtherProducers(1);
    assertThat(archive.findPosition(1)).isNull();
  }

  @Test
  void replacesOldLastRecordsByTheirTimestamp() {
    for (int sequence = 0; sequence < 100; sequence++) {
      admitBatch(createBatch(1, 0, sequence, "value" + sequence, TIMESTAMP_MS));
    }
    passRetention();

    RecordFingerprint oldest = createBatch(1, 0, 0, "value0", TIMESTAMP_MS).lastRecord();
    assertThat(archive.containsLastRecord(1, 0, oldest)).isFalse();
    assertThat(classifyNewEpoch(1, "value0")).isEqualTo(Verdict.POSSIBLE_DUPLICATE);
    assertThat(classifyBatch(createBatch(1, 1, 0, "new", nowMs))).isEqualTo(Verdict.NEXT);
  }

  @Test
  void givesTheSameVerdictsWithFewProducersInMemory() {
    var reference = new ProducerTable(TaskSnapshot.EMPTY, new ColdArchive());
    table.setMaxResidentCount(2);
    var random = new Random(1);
    var sent = new ArrayList<ProducerBatch>();
    int[] epochs = new int[20];
    int[] sequences = new int[epochs.length];
    for (int step = 0; step < 20_000; step++) {
      int id = random.nextInt(epochs.length);
      int choice = sent.isEmpty() ? 0 : random.nextInt(100);
      ProducerBatch earlier =
          choice == 0 ? null : sent.get(Math.max(0, sent.size() - 1 - random.nextInt(1000)));
      ProducerBatch batch;
      if (choice < 70) {
        batch = createBatch(id, epochs[id], sequences[id], "value" + step, TIMESTAMP_MS);
      } else if (choice < 90) {
        batch = earlier;
      } else if (choice < 95) {
        batch = createBatch(id, epochs[id], sequences[id] + 1, "gap", TIMESTAMP_MS);
      } else {
        id = (int) earlier.producerId();
        String value =
            choice < 99
                ? decodeBatch(earlier.payload()).getFirst().value().decodeUtf8()
                : "new" + step;
        batch = createBatch(id, epochs[id] + 1, 0, value, TIMESTAMP_MS);
      }
      Verdict expected = reference.classify(batch, ProducerHistoryTest::decodeBatch);

      assertThat(classifyBatch(batch)).as("step %d", step).isEqualTo(expected);
      ProduceResult expectedResult = reference.createResult(batch, expected);
      // A position that was joined with its archived part may list more offsets.
      if (!expectedResult.equals(new ProduceResult.Acknowledged(-1))) {
        assertThat(table.createResult(batch, expected)).isEqualTo(expectedResult);
      }
      if (expected == Verdict.NEXT) {
        reference.advance(new Input.Produced(batch, nowMs));
        archive.isCold = random.nextInt(4) == 0; // As in a replay.
        admitBatch(batch);
        archive.isCold = false;
        sent.add(batch);
        epochs[(int) batch.producerId()] = batch.producerEpoch();
        sequences[(int) batch.producerId()] = batch.getEndSequence();
      }
    }
    assertThat(table.takeSnapshot().positions()).hasSizeLessThan(epochs.length / 2);
  }

  @Test
  void queuesAProducerOnceHoweverOftenItIsArchived() {
    table.setMaxResidentCount(2);
    for (int sequence = 0; sequence < 20; sequence++) {
      for (int id = 0; id < 10; id++) {
        admitBatch(createBatch(id, 0, sequence, "value", TIMESTAMP_MS));
      }
    }

    assertThat(table.takeSnapshot().getTrim().endIndex()).isLessThanOrEqualTo(10);
  }

  @Test
  void trimsByTheCountOfAllProducersAndNotOfThoseInMemory() {
    table.setMaxResidentCount(2);
    admitBatch(createBatch(1, 0, 0, "first", TIMESTAMP_MS));
    admitOtherProducers(10);
    admitBatch(createBatch(1, 0, 1, "second", TIMESTAMP_MS));

    passRetention();
    passRetention();
    assertThat(archive.findPosition(1)).isNotNull();

    admitOtherProducers(ProducerTable.MAX_PRODUCER_COUNT);
    passRetention();
    assertThat(archive.findPosition(1)).isNull();
  }

  private void passRetention() {
    nowMs += TrimQueue.RETENTION.toMillis();
    admitOtherProducers(100);
  }

  private void admitOtherProducers(int producerCount) {
    for (int index = 0; index < producerCount; index++) {
      admitBatch(createBatch(nextOtherId++, 0, 0, "other", nowMs));
    }
  }

  private void reshardTable() {
    var resharder = new ProducerResharder();
    resharder.addSnapshot(0, table.takeSnapshot());
    table = new ProducerTable(resharder.buildPartition(0, archive), table.getNextOffset(), archive);
  }

  private void admitBatch(ProducerBatch batch) {
    table.advance(new Input.Produced(batch, nowMs));
  }

  private Verdict classifyNewEpoch(long producerId, String value) {
    return classifyBatch(createBatch(producerId, 1, 0, value, TIMESTAMP_MS));
  }

  private Verdict classifyBatch(ProducerBatch batch) {
    return table.classify(batch, ProducerHistoryTest::decodeBatch);
  }

  private static List<Message> decodeBatch(Bytes payload) {
    return List.of(Message.CODEC.decode(new Decoder(payload)));
  }

  /** Each sequence number has a connection of its own. */
  private static ProducerBatch createBatch(
      long producerId, int epoch, int sequence, String value, long timestampMs) {
    var message = new Message(null, Bytes.encodeUtf8(value), List.of(), timestampMs);
    var payload = Bytes.wrap(Message.CODEC.toByteArray(message));
    return new ProducerBatch(producerId, epoch, sequence, 1, value.hashCode(), payload)
        .withSession(sequence, RecordFingerprint.of(message));
  }

  private static final class ColdArchive implements ProducerArchive {
    private final StoredProducers stored = new StoredProducers(TaskStates.openEmptyState());
    private boolean isCold;

    @Override
    public @Nullable ProducerPosition findPosition(long producerId) {
      checkAvailable();
      return stored.findPosition(producerId);
    }

    @Override
    public void storePosition(ProducerPosition position) {
      stored.storePosition(position);
    }

    @Override
    public void storeLastRecord(long producerId, int epoch, RecordFingerprint lastRecord) {
      stored.storeLastRecord(producerId, epoch, lastRecord);
    }

    @Override
    public boolean containsLastRecord(long producerId, int epoch, RecordFingerprint record) {
      return stored.containsLastRecord(producerId, epoch, record);
    }

    @Override
    public void removeEntry(ArchiveEntry entry) {
      stored.removeEntry(entry);
    }

    @Override
    public void storeQueued(long index, ArchiveEntry.Queued queued) {
      stored.storeQueued(index, queued);
    }

    @Override
    public ArchiveEntry.Queued getQueued(long index) {
      checkAvailable();
      return stored.getQueued(index);
    }

    @Override
    public void removeQueued(long index) {
      stored.removeQueued(index);
    }

    private void checkAvailable() {
      if (isCold) {
        throw StateUnavailableException.READS_PENDING;
      }
    }
  }
}
