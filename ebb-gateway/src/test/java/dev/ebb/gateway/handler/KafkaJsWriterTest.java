package dev.ebb.gateway.handler;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.codec.Bytes;
import dev.ebb.gateway.batch.BatchValidator.ValidBatch;
import dev.ebb.gateway.batch.DecodedBatch;
import dev.ebb.simulation.Simulation;
import dev.ebb.worker.topic.ProduceResult;
import dev.ebb.worker.topic.ProducerBatch;
import dev.ebb.worker.topic.TopicService.TopicDescriptor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class KafkaJsWriterTest {
  private static final long OTHER_TIMESTAMPS = 1;
  private static final long OTHER_CONTENT = 1L << 32;
  private static final ProduceResult ACKNOWLEDGEMENT = new ProduceResult.Acknowledged(0);

  private final Simulation simulation = new Simulation(1);
  private final KafkaJsWriter writer = new KafkaJsWriter(simulation.addMachine("worker").getLoop());

  @Test
  void failsAConflictingSendOnlyIfTheStoredOneIsNotRetried() {
    assertThat(writeBatch(0, OTHER_CONTENT, 0)).isEqualTo(new ProduceResult.Refused());

    simulation.runFor(KafkaJsWriter.RETRY_TIMEOUT.plusSeconds(1));
    assertThat(writeBatch(0, OTHER_CONTENT, 0)).isEqualTo(new ProduceResult.ReusedSequence());
    assertThat(writeBatch(1, OTHER_CONTENT, 0)).isEqualTo(new ProduceResult.Refused());
  }

  @Test
  void recognizesARetryWithTheCurrentTimeAtOnce() {
    assertThat(writeBatch(0, OTHER_TIMESTAMPS, 5)).isEqualTo(ACKNOWLEDGEMENT);
  }

  @Test
  void recognizesTheRenewedTimestampsOfAWrongClock() {
    assertThat(writeBatch(0, OTHER_TIMESTAMPS, 60_000)).isEqualTo(new ProduceResult.Refused());
    simulation.runFor(Duration.ofSeconds(2));
    assertThat(writeBatch(0, OTHER_TIMESTAMPS, 60_010)).isEqualTo(ACKNOWLEDGEMENT);
  }

  @Test
  void takesNoTimestampThatAgesForARenewedOne() {
    for (long ageMs = 3000; ageMs < 10_000; ageMs += 100) {
      assertThat(writeBatch(0, OTHER_TIMESTAMPS, ageMs)).isEqualTo(new ProduceResult.Refused());
      simulation.runFor(Duration.ofMillis(100));
    }
  }

  @Test
  void queriesNoPositionForAProducerWithoutAnId() {
    var batch =
        new ValidBatch(
            new ProducerBatch(ProducerBatch.NO_PRODUCER_ID, 0, 0, 1, 0, Bytes.EMPTY),
            new DecodedBatch(Bytes.EMPTY, List.of(), 0));
    var writes = new ArrayList<KafkaJsWriter.Write>();
    for (int partition = 0; partition < 2; partition++) {
      writes.add(
          new KafkaJsWriter.Write(
              new TopicDescriptor("input", true, 2),
              new SequenceGaps.Sender(ProducerBatch.NO_PRODUCER_ID, "input", partition),
              batch,
              new KafkaJsIdentity(0, 0),
              false,
              _ -> {}));
    }
    var recordCounts = new ArrayList<Integer>();

    writer.writeRequest(writes, (_, _, sent, _) -> recordCounts.add(sent.logged().recordCount()));

    assertThat(recordCounts).containsExactly(1, 1);
  }

  /** Writes to a partition where a batch with fingerprint 0 has the same numbers. */
  private ProduceResult writeBatch(int sequence, long fingerprint, long ageMs) {
    var results = new ArrayList<ProduceResult>();
    var write =
        new KafkaJsWriter.Write(
            new TopicDescriptor("input", true, 1),
            new SequenceGaps.Sender(1, "input", 0),
            new ValidBatch(
                new ProducerBatch(1, 0, sequence, 1, fingerprint, Bytes.EMPTY),
                new DecodedBatch(Bytes.EMPTY, List.of(), 0)),
            new KafkaJsIdentity(fingerprint, ageMs),
            false,
            results::add);
    writer.writeRequest(
        List.of(write), (_, _, batch, callback) -> callback.accept(answerBatch(batch.logged())));
    return results.getFirst();
  }

  private static ProduceResult answerBatch(ProducerBatch batch) {
    if (batch.recordCount() == 0) {
      return new ProduceResult.Position(1, 0);
    }
    return batch.fingerprint() == 0 ? ACKNOWLEDGEMENT : new ProduceResult.ReusedSequence();
  }
}
