package dev.ebb.gateway.handler;

import dev.ebb.cluster.NodeId;
import dev.ebb.worker.topic.OutputReader;
import dev.ebb.worker.topic.ProduceResult;
import dev.ebb.worker.topic.ProducerBatch;
import dev.ebb.worker.topic.TopicService.TopicDescriptor;
import java.util.function.Consumer;

/** The partitions of other workers. */
public interface RemotePartitions {
  /**
   * Like {@link dev.ebb.worker.topic.TopicService#produce} on {@code worker}. If that does not
   * answer, the result is {@link ProduceResult.NotLeader}.
   */
  void produce(
      NodeId worker,
      TopicDescriptor topic,
      int partition,
      ProducerBatch batch,
      Consumer<ProduceResult> callback);

  /** Like {@link #produce}, for a producer that keeps writing through this node. */
  default void forwardBatch(
      NodeId worker,
      TopicDescriptor topic,
      int partition,
      ProducerBatch batch,
      Consumer<ProduceResult> callback) {
    produce(worker, topic, partition, batch, callback);
  }

  OutputReader getOutputReader(NodeId worker);
}
