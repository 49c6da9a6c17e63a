package dev.ebb.gateway.handler;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.codec.Bytes;
import dev.ebb.simulation.Simulation;
import dev.ebb.worker.topic.ProduceResult;
import dev.ebb.worker.topic.ProducerBatch;
import dev.ebb.worker.topic.RecordFingerprint;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class ForwardingQueueTest {
  private final Simulation simulation = new Simulation(1);
  private final List<ProduceResult> results = new ArrayList<>();
  private ProduceResult partitionResult = new ProduceResult.Refused();
  private boolean mayTimeOut;

  @BeforeEach
  void stallPartition() {
    var queue = new ForwardingQueue(simulation.addMachine("worker").getLoop(), () -> 1);
    queue.addBatch(
        new ProducerBatch(ProducerBatch.NO_PRODUCER_ID, 0, 0, 1, 0, Bytes.EMPTY),
        (_, callback) -> callback.accept(partitionResult),
        () -> mayTimeOut,
        results::add);
    simulation.runFor(Duration.ofMinutes(5));
  }

  @Test
  void deliversABatchAfterALongStall() {
    partitionResult = new ProduceResult.Acknowledged(0);
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(results).containsExactly(partitionResult);
  }

  @Test
  void numbersTheBatchesOfEachConnectionAsAnotherProducer() {
    var queue =
        new ForwardingQueue(
            simulation.addMachine("other").getLoop(), new AtomicLong()::incrementAndGet);
    var sent = new ArrayList<String>();

    for (long sessionId : new long[] {7, 8, 7}) {
      queue.addBatch(
          new ProducerBatch(5, 0, 0, 1, 0, Bytes.EMPTY)
              .withSession(sessionId, RecordFingerprint.NONE)
              .removeProducer(),
          (batch, _) -> sent.add(batch.getSenderId() + ":" + batch.baseSequence()),
          () -> false,
          results::add);
    }

    assertThat(sent).containsExactly("1:0", "2:0", "1:1");
  }

  @Test
  void givesUpAStalledBatchOnceItMayTimeOut() {
    mayTimeOut = true;
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(results).containsExactly(new ProduceResult.Refused());
  }
}
