package dev.ebb.gateway.handler;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.codec.Bytes;
import dev.ebb.gateway.batch.BatchValidator.ValidBatch;
import dev.ebb.gateway.batch.DecodedBatch;
import dev.ebb.simulation.Simulation;
import dev.ebb.worker.topic.ProduceResult;
import dev.ebb.worker.topic.ProducerBatch;
import dev.ebb.worker.topic.TopicService.TopicDescriptor;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class KafkaJsWriterTest {
  private final Simulation simulation = new Simulation(1);
  private final KafkaJsWriter writer = new KafkaJsWriter(simulation.addMachine("worker").getLoop());

  @Test
  void failsAConflictingSendOnlyIfTheStoredOneIsNotRetried() {
    assertThat(writeConflictingBatch(0)).containsExactly(new ProduceResult.Refused());

    simulation.runFor(KafkaJsWriter.RETRY_TIMEOUT.plusSeconds(1));
    assertThat(writeConflictingBatch(0)).containsExactly(new ProduceResult.ReusedSequence());
    assertThat(writeConflictingBatch(1)).containsExactly(new ProduceResult.Refused());
  }

  private List<ProduceResult> writeConflictingBatch(int sequence) {
    var results = new ArrayList<ProduceResult>();
    var write =
        new KafkaJsWriter.Write(
            new TopicDescriptor("input", true, 1),
            new SequenceGaps.Sender(1, "input", 0),
            new ValidBatch(
                new ProducerBatch(1, 0, sequence, 1, 0, Bytes.EMPTY),
                new DecodedBatch(Bytes.EMPTY, List.of(), 0)),
            0,
            false,
            results::add);
    writer.writeRequest(
        List.of(write), (_, _, _, callback) -> callback.accept(new ProduceResult.ReusedSequence()));
    return results;
  }
}
