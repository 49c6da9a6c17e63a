package dev.ebb.gateway.handler;

import dev.ebb.cluster.catalog.TopicSettings;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.gateway.Limits;
import dev.ebb.gateway.batch.AnonymousBatches;
import dev.ebb.gateway.batch.BatchHeader;
import dev.ebb.gateway.batch.BatchValidator;
import dev.ebb.gateway.batch.BatchValidator.ValidBatch;
import dev.ebb.worker.topic.ProduceResult;
import dev.ebb.worker.topic.RecordFingerprint;
import dev.ebb.worker.topic.TopicService;
import dev.ebb.worker.topic.TopicService.TopicDescriptor;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.function.Consumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.InvalidTopicException;
import org.apache.kafka.common.errors.NotEnoughReplicasException;
import org.apache.kafka.common.errors.UnknownServerException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.message.ProduceResponseData.TopicProduceResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.BaseRecords;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Validates the batches of a request, and passes them on. A client is redirected to a partition's
 * leader, except where that would lose records: one with {@code acks=0} reads no response, and
 * KafkaJS mishandles it. Their batches are forwarded.
 */
public final class ProduceHandler {
  private static final Logger LOG = LoggerFactory.getLogger(ProduceHandler.class);
  private static final Duration WARNING_INTERVAL = Duration.ofSeconds(10);

  /**
   * Several times the decoding time, so that a stream of compression bombs cannot fill the loop.
   */
  private static final Duration PAUSE_PER_EXCESS_MIB = Duration.ofMillis(10);

  private final EventLoop loop;
  private final TopicService service;
  private final TopicDirectory directory;
  private final BatchValidator validator;
  private final PartitionWriter writer;
  private final KafkaJsWriter kafkaJsWriter;
  private final RedirectDelays redirectDelays;
  private final RetryThrottle throttle;
  private final PersistenceMarks marks = new PersistenceMarks();
  private final SequenceGaps gaps = new SequenceGaps();
  private final SequencedSet<Long> refreshedProducerIds = new LinkedHashSet<>();
  private long nextWarningNanos;

  public ProduceHandler(
      EventLoop loop,
      TopicService service,
      TopicDirectory directory,
      BatchValidator validator,
      PartitionWriter writer) {
    this.loop = loop;
    this.validator = validator;
    this.writer = writer;
    this.kafkaJsWriter = new KafkaJsWriter(loop);
    this.redirectDelays = new RedirectDelays(loop);
    this.throttle = new RetryThrottle(loop::getNanoTime, service::isSaturated);
    this.service = service;
    this.directory = directory;
    this.nextWarningNanos = loop.getNanoTime();
  }

  public void handleRequest(ProduceRequestData request, Exchange exchange) {
    boolean isAcknowledged = request.acks() != 0;
    BatchSink sink = chooseSink(request, exchange);
    var pending =
        new PendingProduce(
            loop,
            directory,
            gaps,
            redirectDelays,
            throttle,
            marks,
            PersistenceMarks.chooseMarkCode(request, exchange),
            exchange,
            isAcknowledged ? exchange::sendResponse : createDiscardCounter(request, exchange));
    KafkaJsRequest kafkaJsRequest =
        isAcknowledged && KafkaJsRequest.matchesRequest(request, exchange)
            ? new KafkaJsRequest(
                exchange.getConnectionId(),
                loop.getWallTimeMs(),
                this::allowsDuplicates,
                refreshedProducerIds)
            : null;
    if (isAcknowledged && request.topicData().isEmpty() && KafkaJsRequest.matchesClient(exchange)) {
      // KafkaJS omits a send's topics after confusing two broker ids, and succeeds unless a
      // partition has an error. Another request may have stored the send.
      var response = new PartitionProduceResponse().setBaseOffset(-1);
      pending.addTopic("").add(response);
      rejectBatch(
          exchange,
          response,
          Errors.UNKNOWN_SERVER_ERROR.exception(
              "outcome unknown: the request has no topics; create a new producer"));
    }
    long initialExcessBytes = validator.getExcessBytes();
    for (TopicProduceData topicData : request.topicData()) {
      TopicDescriptor topic = directory.findTopic(topicData.name());
      List<PartitionProduceResponse> responses = pending.addTopic(topicData.name());
      for (PartitionProduceData data : topicData.partitionData()) {
        var response = new PartitionProduceResponse().setIndex(data.index()).setBaseOffset(-1);
        responses.add(response);
        int sizeBytes = data.records() == null ? 0 : data.records().sizeInBytes();
        try {
          TopicDescriptor input = checkWritable(topic, data.index());
          checkProducerId(data.records(), exchange);
          if (validator.getExcessBytes() - initialExcessBytes < Limits.MAX_EXPANDED_BATCH_BYTES) {
            ValidBatch batch =
                validateBatch(
                    input,
                    data.records(),
                    isAcknowledged,
                    exchange.getConnectionId(),
                    kafkaJsRequest == null);
            if (kafkaJsRequest == null) {
              sink.writeBatch(
                  input,
                  data.index(),
                  batch,
                  pending.expectResult(
                      input, response, sizeBytes, PersistenceMarks.BatchRange.of(batch.logged())));
            } else {
              kafkaJsRequest.addBatch(
                  input,
                  batch,
                  response,
                  () -> pending.expectResult(input, response, sizeBytes, null));
            }
          } else {
            pending
                .expectResult(input, response, sizeBytes, null)
                .accept(new ProduceResult.Refused());
          }
        } catch (ApiException e) {
          rejectBatch(exchange, response, e);
          if (kafkaJsRequest != null) {
            kafkaJsRequest.rejectRequest(e);
          }
        }
      }
    }
    if (kafkaJsRequest != null) {
      kafkaJsWriter.writeRequest(
          kafkaJsRequest.finishBatches((response, error) -> rejectBatch(exchange, response, error)),
          sink);
    }
    long excessMib = (validator.getExcessBytes() - initialExcessBytes) >> 20;
    if (excessMib > 0) {
      exchange.suspendReads(PAUSE_PER_EXCESS_MIB.multipliedBy(excessMib));
    }
    pending.finishOffers();
  }

  private BatchSink chooseSink(ProduceRequestData request, Exchange exchange) {
    if (request.acks() != 0 && !KafkaJsRequest.matchesClient(exchange)) {
      return writer::offerBatch;
    }
    // Forwarding hides migrations, so the client must refresh its metadata before this worker
    // exits.
    if (service.isDraining() && hasRemotePartition(request)) {
      if (request.acks() != 0) {
        return (_, _, _, callback) -> callback.accept(new ProduceResult.NotLeader());
      }
      exchange.shutdownOutput();
    }
    return request.acks() == 0 ? writer::forwardOneWayBatch : writer::forwardBatch;
  }

  private boolean hasRemotePartition(ProduceRequestData request) {
    for (TopicProduceData topicData : request.topicData()) {
      TopicDescriptor topic = directory.findTopic(topicData.name());
      for (PartitionProduceData data : topicData.partitionData()) {
        if (topic != null
            && TopicDirectory.hasPartition(topic, data.index())
            && directory.findRemoteOwner(topic, data.index()) != null) {
          return true;
        }
      }
    }
    return false;
  }

  /** Returns the recipient of the response to a request with {@code acks=0}. */
  private Consumer<ProduceResponseData> createDiscardCounter(
      ProduceRequestData request, Exchange exchange) {
    var recordCounts = new HashMap<TopicPartition, Integer>();
    for (TopicProduceData topic : request.topicData()) {
      for (PartitionProduceData data : topic.partitionData()) {
        recordCounts.put(
            new TopicPartition(topic.name(), data.index()),
            BatchHeader.peekRecordCount(data.records()));
      }
    }
    return response -> {
      for (TopicProduceResponse topic : response.responses()) {
        for (PartitionProduceResponse partition : topic.partitionResponses()) {
          if (partition.errorCode() != Errors.NONE.code()) {
            service.countDiscardedRecords(
                recordCounts.getOrDefault(new TopicPartition(topic.name(), partition.index()), 0));
            logRejection(exchange, Errors.forCode(partition.errorCode()) + ", with acks=0");
          }
        }
      }
      exchange.completeWithoutResponse();
    };
  }

  private ValidBatch validateBatch(
      TopicDescriptor topic,
      @Nullable BaseRecords records,
      boolean isAcknowledged,
      long connectionId,
      boolean mayRenumber) {
    if (records instanceof MemoryRecords batch
        && AnonymousBatches.isAnonymous(batch)
        && (!isAcknowledged || allowsDuplicates(topic))) {
      AnonymousBatches.clearProducerFields(batch);
      ValidBatch valid = validator.validateBatch(batch, mayRenumber);
      return new ValidBatch(
          valid.logged().withSession(connectionId, RecordFingerprint.NONE).removeProducer(),
          valid.decoded());
    }
    ValidBatch valid = validator.validateBatch(records, mayRenumber);
    var lastRecord = RecordFingerprint.of(valid.decoded().messages().getLast());
    return new ValidBatch(valid.logged().withSession(connectionId, lastRecord), valid.decoded());
  }

  /**
   * After its last epoch, the Java client sends its unacknowledged batches without a producer id.
   */
  private static void checkProducerId(@Nullable BaseRecords records, Exchange exchange) {
    if (exchange.isJavaClient()
        && records instanceof MemoryRecords batch
        && AnonymousBatches.isAnonymous(batch)
        && AnonymousBatches.hasSequence(batch)) {
      throw new UnknownServerException(
          "outcome unknown: an earlier attempt with a producer id may have stored these records");
    }
  }

  private boolean allowsDuplicates(TopicDescriptor topic) {
    TopicSettings settings = service.findSettings(topic.name());
    if (settings == null) {
      throw new NotEnoughReplicasException("the worker has not yet read the topic's settings");
    }
    return settings.allowsDuplicates();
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

  private void rejectBatch(
      Exchange exchange, PartitionProduceResponse response, ApiException error) {
    response.setErrorCode(Errors.forException(error).code()).setErrorMessage(error.getMessage());
    logRejection(exchange, error.getMessage());
  }

  /** Responses before version 8 have no message, so their clients' users need the log. */
  private void logRejection(Exchange exchange, @Nullable String reason) {
    long nowNanos = loop.getNanoTime();
    if (nowNanos - nextWarningNanos >= 0) {
      nextWarningNanos = nowNanos + WARNING_INTERVAL.toNanos();
      LOG.warn("Rejected a batch from {}: {}", exchange.describeClient(), reason);
    }
  }
}
