package dev.ebb.gateway.handler;

import dev.ebb.gateway.batch.BatchValidator.ValidBatch;
import dev.ebb.worker.topic.ProduceResult;
import dev.ebb.worker.topic.TopicService.TopicDescriptor;
import java.util.function.Consumer;

/** Passes a batch to its partition, and calls back once, possibly before it returns. */
@FunctionalInterface
interface BatchSink {
  void writeBatch(
      TopicDescriptor topic, int partition, ValidBatch batch, Consumer<ProduceResult> callback);
}
