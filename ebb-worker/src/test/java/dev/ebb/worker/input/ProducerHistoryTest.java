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
import dev.ebb.worker.task.StoredProducers;
import dev.ebb.worker.topic.ProducerBatch;
import dev.ebb.worker.topic.RecordFingerprint;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Starts new epochs for producers whose unconfirmed batches are not all in memory. */
class ProducerHistoryTest {
  private static final long TIMESTAMP_MS = 1000;

  private final ColdArchive archive = new ColdArchive();
  private final ProducerTable table = new ProducerTable(TaskSnapshot.EMPTY, archive);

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

  private void admitBatch(ProducerBatch batch) {
    table.advance(new Input.Produced(batch, 0));
  }

  private Verdict classifyNewEpoch(long producerId, String value) {
    return table.classify(
        createBatch(producerId, 1, 0, value, TIMESTAMP_MS),
        payload -> List.of(Message.CODEC.decode(new Decoder(payload))));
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
      if (isCold) {
        throw StateUnavailableException.READS_PENDING;
      }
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
  }
}
