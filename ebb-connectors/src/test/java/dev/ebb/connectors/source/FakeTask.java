package dev.ebb.connectors.source;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.Message;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.gateway.batch.KafkaBatchDecoder;
import dev.ebb.runtime.eventtime.SourceReport;
import dev.ebb.worker.topic.ProduceResult;
import dev.ebb.worker.topic.ProducerBatch;
import dev.ebb.worker.topic.SourceBatch;
import dev.ebb.worker.topic.SourcePayload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** A source task, which admits batches by their sequence numbers, and acknowledges them later. */
final class FakeTask {
  final List<String> values = new ArrayList<>();
  final List<Long> timestampsMs = new ArrayList<>();
  final List<SourceBatch> inputs = new ArrayList<>();
  Duration answerDelay = Duration.ofMillis(10);
  BooleanSupplier hasCapacity = () -> true;

  private final EventLoop loop;
  private final KafkaBatchDecoder decoder = new KafkaBatchDecoder();
  private ProduceResult.Position position = new ProduceResult.Position(0, 0);

  FakeTask(EventLoop loop) {
    this.loop = loop;
  }

  SourceReport getLastReport() {
    return inputs.getLast().report();
  }

  void offerBatch(ProducerBatch batch, Consumer<ProduceResult> callback) {
    if (!hasCapacity.getAsBoolean()) {
      callback.accept(new ProduceResult.Refused());
    } else if (batch.recordCount() > 0 && batch.baseSequence() != position.nextSequence()) {
      assertThat(batch.baseSequence()).isGreaterThan(position.nextSequence());
      callback.accept(new ProduceResult.AfterGap(position.nextSequence()));
    } else {
      ProduceResult result = batch.recordCount() == 0 ? position : admitBatch(batch);
      loop.schedule(answerDelay, () -> callback.accept(result));
    }
  }

  private ProduceResult admitBatch(ProducerBatch batch) {
    position =
        new ProduceResult.Position(
            batch.getEndSequence(), batch.fingerprint(), batch.lastRecord(), List.of());
    var input = (SourceBatch) SourcePayload.decode(batch);
    inputs.add(input);
    if (input.records().length() > 0) {
      List<Message> messages = decoder.decodeBatch(input.records());
      assertThat(messages).hasSize(batch.recordCount());
      messages.forEach(message -> values.add(message.value().decodeUtf8()));
      messages.forEach(message -> timestampsMs.add(message.timestampMs()));
    }
    return new ProduceResult.Acknowledged(0);
  }
}
