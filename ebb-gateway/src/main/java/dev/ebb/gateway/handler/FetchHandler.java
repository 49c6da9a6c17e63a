package dev.ebb.gateway.handler;

import dev.ebb.cluster.io.EventLoop;
import dev.ebb.gateway.Limits;
import dev.ebb.gateway.MemoryBudget;
import dev.ebb.worker.topic.OutputReader;
import dev.ebb.worker.topic.TopicService;
import dev.ebb.worker.topic.TopicService.TopicDescriptor;
import java.time.Duration;
import java.util.ArrayList;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.FetchableTopicResponse;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.FetchMetadata;
import org.apache.kafka.common.requests.FetchResponse;

/**
 * Resolves the partitions of a Fetch request, and starts its long poll. It declines fetch sessions,
 * so every request lists all its partitions. Both isolation levels see the same records, because an
 * output is final as soon as it is visible.
 */
public final class FetchHandler {
  private static final short FIRST_VERSION_WITH_TOPIC_IDS = 13;

  private final EventLoop loop;
  private final OutputReader outputs;
  private final TopicDirectory directory;
  private final MemoryBudget budget;
  private final LeadershipMonitor leadership;
  private final ForeignOffsets foreignOffsets;

  public FetchHandler(
      EventLoop loop,
      TopicService service,
      OutputReader outputs,
      TopicDirectory directory,
      MemoryBudget budget) {
    this.loop = loop;
    this.outputs = outputs;
    this.directory = directory;
    this.budget = budget;
    this.leadership = new LeadershipMonitor(loop, service);
    foreignOffsets = new ForeignOffsets(loop);
  }

  public void handleRequest(FetchRequestData request, Exchange exchange) {
    var response = new FetchResponseData();
    if (request.sessionEpoch() > FetchMetadata.INITIAL_EPOCH) {
      exchange.sendResponse(response.setErrorCode(Errors.FETCH_SESSION_ID_NOT_FOUND.code()));
      return;
    }
    boolean usesTopicIds = exchange.getVersion() >= FIRST_VERSION_WITH_TOPIC_IDS;
    Errors unknownTopicError =
        usesTopicIds ? Errors.UNKNOWN_TOPIC_ID : Errors.UNKNOWN_TOPIC_OR_PARTITION;
    var readers = new ArrayList<PartitionReader>();
    var validator = new ReadValidator();
    boolean hasError = false;
    for (FetchTopic requestedTopic : request.topics()) {
      TopicDescriptor topic =
          usesTopicIds
              ? directory.findTopic(requestedTopic.topicId())
              : directory.findTopic(requestedTopic.topic());
      var topicResponse =
          new FetchableTopicResponse()
              .setTopic(requestedTopic.topic())
              .setTopicId(requestedTopic.topicId());
      response.responses().add(topicResponse);
      for (FetchPartition requested : requestedTopic.partitions()) {
        Errors error =
            topic == null
                ? unknownTopicError
                : validator.checkPartition(topic, requested.partition());
        var partition =
            new PartitionData()
                .setPartitionIndex(requested.partition())
                .setErrorCode(error.code())
                .setHighWatermark(FetchResponse.INVALID_HIGH_WATERMARK)
                .setRecords(MemoryRecords.EMPTY);
        topicResponse.partitions().add(partition);
        if (topic != null && error == Errors.NONE) {
          readers.add(
              new PartitionReader(
                  outputs,
                  directory,
                  topic,
                  requested,
                  partition,
                  () -> foreignOffsets.allowsRetry(exchange)));
        } else {
          hasError = true;
        }
      }
    }
    long maxWaitMs =
        hasError ? 0 : Math.clamp(request.maxWaitMs(), 0, Limits.MAX_FETCH_WAIT.toMillis());
    var bounds =
        new PendingFetch.Bounds(
            request.minBytes(), request.maxBytes(), Duration.ofMillis(maxWaitMs));
    new PendingFetch(loop, budget, leadership, exchange, bounds, readers, response).start();
  }
}
