package dev.ebb.connectors.source;

import dev.ebb.cluster.io.EventLoop;
import dev.ebb.gateway.batch.PendingBatches;
import dev.ebb.worker.topic.InputSchedule;
import dev.ebb.worker.topic.ProduceResult;
import dev.ebb.worker.topic.ProducerBatch;
import dev.ebb.worker.topic.TopicService.TopicDescriptor;
import java.util.function.Consumer;

/**
 * What the copiers of one source need.
 *
 * @param groupId the Kafka group that gets the offsets
 */
record SourceServices(
    EventLoop loop,
    InputSchedule schedule,
    Tasks tasks,
    PendingBatches pendingBatches,
    Brokers brokers,
    String groupId) {
  /** See {@link dev.ebb.worker.topic.TopicService#produce}. */
  interface Tasks {
    void offerBatch(
        TopicDescriptor topic,
        int partition,
        ProducerBatch batch,
        Consumer<ProduceResult> callback);
  }
}
