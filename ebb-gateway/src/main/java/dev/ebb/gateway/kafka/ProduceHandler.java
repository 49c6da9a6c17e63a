package dev.ebb.gateway.kafka;

import dev.ebb.cluster.io.EventLoop;
import dev.ebb.worker.topic.ProducerBatch;
import dev.ebb.worker.topic.TopicService;
import dev.ebb.worker.topic.TopicService.TopicDescriptor;
import java.time.Duration;
import java.util.List;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.errors.InvalidTopicException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Validates the batches of a request, and offers them to the worker. */
final class ProduceHandler {
  private static final Logger LOGGER = LoggerFactory.getLogger(ProduceHandler.class);
  private static final Duration WARNING_INTERVAL = Duration.ofSeconds(10);

  private final EventLoop loop;
  private final TopicService service;
  private final TopicDirectory directory;
  private final BatchValidator validator = new BatchValidator();
  private long nextWarningNanos;

  ProduceHandler(EventLoop loop, TopicService service, TopicDirectory directory) {
    this.loop = loop;
    this.service = service;
    this.directory = directory;
    this.nextWarningNanos = loop.getNanoTime();
  }

  void handleRequest(ProduceRequestData request, Exchange exchange) {
    checkRequest(request);
    var pending = new PendingProduce(loop, directory, exchange);
    for (TopicProduceData topicData : request.topicData()) {
      TopicDescriptor topic = directory.findTopic(topicData.name());
      List<PartitionProduceResponse> responses = pending.addTopic(topicData.name());
      for (PartitionProduceData data : topicData.partitionData()) {
        var response = new PartitionProduceResponse().setIndex(data.index()).setBaseOffset(-1);
        responses.add(response);
        try {
          TopicDescriptor input = checkWritable(topic, data.index());
          ProducerBatch batch = validator.validateBatch(data.records());
          service.produce(input, data.index(), batch, pending.expectResult(input, response));
        } catch (ApiException e) {
          response.setErrorCode(Errors.forException(e).code()).setErrorMessage(e.getMessage());
          logRejection(exchange, e);
        }
      }
    }
    pending.completeStep();
  }

  private static void checkRequest(ProduceRequestData request) {
    if (request.acks() == 0) { // The client reads no response, so only a disconnect can tell it.
      throw new InvalidRequestException(
          "acks=0 is not supported: set enable.idempotence=true and acks=all");
    }
    int partitionCount = 0;
    for (TopicProduceData topic : request.topicData()) {
      partitionCount += Math.max(1, topic.partitionData().size());
    }
    if (partitionCount > Limits.MAX_PARTITIONS_PER_PRODUCE_REQUEST) {
      throw new InvalidRequestException(
          "the request has %d partitions, but the limit is %d"
              .formatted(partitionCount, Limits.MAX_PARTITIONS_PER_PRODUCE_REQUEST));
    }
  }

  private static TopicDescriptor checkWritable(@Nullable TopicDescriptor topic, int partition) {
    if (topic == null || !TopicDirectory.hasPartition(topic, partition)) {
      throw new UnknownTopicOrPartitionException("the pipeline has no such topic or partition");
    }
    if (!topic.isInput()) {
      throw new InvalidTopicException(
          "topic '" + topic.name() + "' is an output of the pipeline, and is read-only");
    }
    return topic;
  }

  /** Responses before version 8 have no message, so their clients' users need the log. */
  private void logRejection(Exchange exchange, ApiException rejection) {
    long nowNanos = loop.getNanoTime();
    if (nowNanos - nextWarningNanos >= 0) {
      nextWarningNanos = nowNanos + WARNING_INTERVAL.toNanos();
      LOGGER.warn(
          "Rejected a batch from {}: {}", exchange.describeClient(), rejection.getMessage());
    }
  }
}
