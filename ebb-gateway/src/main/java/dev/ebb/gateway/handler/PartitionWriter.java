package dev.ebb.gateway.handler;

import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.io.Cancellable;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.gateway.MemoryBudget;
import dev.ebb.gateway.batch.BatchValidator.ValidBatch;
import dev.ebb.gateway.batch.PendingBatches;
import dev.ebb.worker.topic.ProduceResult;
import dev.ebb.worker.topic.ProducerBatch;
import dev.ebb.worker.topic.TopicService;
import dev.ebb.worker.topic.TopicService.Leader;
import dev.ebb.worker.topic.TopicService.TopicDescriptor;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.apache.kafka.common.TopicPartition;

/** Passes valid batches to their partitions. */
public final class PartitionWriter {
  private final EventLoop loop;
  private final TopicService service;
  private final TopicDirectory directory;
  private final MemoryBudget budget;
  private final PendingBatches pendingBatches;
  private final RemotePartitions remotePartitions;
  private final Map<TopicPartition, ForwardingQueue> queues = new HashMap<>();
  private final ProducerRedirects redirects;

  public PartitionWriter(
      EventLoop loop,
      TopicService service,
      TopicDirectory directory,
      MemoryBudget budget,
      PendingBatches pendingBatches,
      RemotePartitions remotePartitions) {
    this.loop = loop;
    this.service = service;
    this.directory = directory;
    this.budget = budget;
    this.pendingBatches = pendingBatches;
    this.remotePartitions = remotePartitions;
    redirects = new ProducerRedirects(loop, remotePartitions);
  }

  /**
   * Makes one attempt, here or as the advertised proxy. The client follows redirects and retries.
   */
  void offerBatch(
      TopicDescriptor topic, int partition, ValidBatch batch, Consumer<ProduceResult> callback) {
    NodeId proxiedOwner =
        service.getDetours().referrals().isEmpty()
            ? null
            : directory.findProxiedOwner(topic, partition);
    if (proxiedOwner != null) {
      remotePartitions.forwardBatch(proxiedOwner, topic, partition, batch.logged(), callback);
      return;
    }
    Cancellable cacheEntry = pendingBatches.cacheRecords(batch.decoded());
    produceLocally(
        topic,
        partition,
        batch.logged(),
        batch.decoded().getLargeBytes(),
        result -> {
          cacheEntry.cancel();
          if (result instanceof ProduceResult.NotLeader
              && !directory.isRecovering(topic, partition)) {
            Leader leader = directory.findRemoteOwner(topic, partition);
            redirects.answerBatch(topic, partition, leader, batch.logged(), callback);
          } else {
            callback.accept(result);
          }
        });
  }

  /** Follows the partition through migrations, failovers and backpressure. */
  void forwardBatch(
      TopicDescriptor topic, int partition, ValidBatch batch, Consumer<ProduceResult> callback) {
    queueBatch(topic, partition, batch, () -> true, callback);
  }

  /**
   * Forwards a batch that no client retries, and gives up only to free memory for other requests.
   */
  void forwardOneWayBatch(
      TopicDescriptor topic, int partition, ValidBatch batch, Consumer<ProduceResult> callback) {
    queueBatch(topic, partition, batch, budget::hasWaitingRequests, callback);
  }

  private void queueBatch(
      TopicDescriptor topic,
      int partition,
      ValidBatch batch,
      BooleanSupplier mayTimeOut,
      Consumer<ProduceResult> callback) {
    long largeBytes = batch.decoded().getLargeBytes();
    ForwardingQueue.Sender sender =
        (numbered, onResult) -> {
          Leader leader = directory.findRemoteOwner(topic, partition);
          if (leader == null) {
            produceLocally(topic, partition, numbered, largeBytes, onResult);
          } else {
            remotePartitions.forwardBatch(
                leader.broker().node(), topic, partition, numbered, onResult);
          }
        };
    queues
        .computeIfAbsent(
            new TopicPartition(topic.name(), partition),
            _ -> new ForwardingQueue(loop, service::allocateProducerId))
        .addBatch(batch.logged(), sender, mayTimeOut, callback);
  }

  private void produceLocally(
      TopicDescriptor topic,
      int partition,
      ProducerBatch batch,
      long largeBytes,
      Consumer<ProduceResult> callback) {
    if (!pendingBatches.tryReserve(largeBytes)) {
      callback.accept(new ProduceResult.Refused());
      return;
    }
    service.produce(
        topic,
        partition,
        batch,
        result -> {
          pendingBatches.release(largeBytes);
          callback.accept(result);
        });
  }
}
