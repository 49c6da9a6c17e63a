package dev.ebb.gateway.handler;

import dev.ebb.worker.topic.FetchResult;
import dev.ebb.worker.topic.OutputReader;
import dev.ebb.worker.topic.TopicService.TopicDescriptor;
import java.util.function.Consumer;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsTopicResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ListOffsetsRequest;

/** Finds the earliest offset of output partitions, the latest, or the first at a timestamp. */
public final class ListOffsetsHandler {
  private final OutputReader outputs;
  private final TopicDirectory directory;

  public ListOffsetsHandler(OutputReader outputs, TopicDirectory directory) {
    this.outputs = outputs;
    this.directory = directory;
  }

  public void handleRequest(ListOffsetsRequestData request, Exchange exchange) {
    var lookup = new Lookup(exchange);
    var validator = new ReadValidator();
    for (ListOffsetsTopic requestedTopic : request.topics()) {
      TopicDescriptor topic = directory.findTopic(requestedTopic.name());
      var topicResponse = new ListOffsetsTopicResponse().setName(requestedTopic.name());
      lookup.response.topics().add(topicResponse);
      for (ListOffsetsPartition requested : requestedTopic.partitions()) {
        var partition =
            new ListOffsetsPartitionResponse().setPartitionIndex(requested.partitionIndex());
        topicResponse.partitions().add(partition);
        Errors error =
            topic == null
                ? Errors.UNKNOWN_TOPIC_OR_PARTITION
                : checkQuery(validator, topic, requested);
        partition.setErrorCode(error.code());
        if (topic != null && error == Errors.NONE) {
          lookup.findOffset(topic, requested.timestamp(), partition);
        }
      }
    }
    lookup.completeStep();
  }

  private static Errors checkQuery(
      ReadValidator validator, TopicDescriptor topic, ListOffsetsPartition query) {
    // Lower values are special queries of versions that the gateway does not advertise.
    return query.timestamp() < ListOffsetsRequest.EARLIEST_TIMESTAMP
        ? Errors.UNSUPPORTED_VERSION
        : validator.checkPartition(topic, query.partitionIndex());
  }

  /** The lookups of one request. */
  private final class Lookup {
    private final Exchange exchange;
    private final ListOffsetsResponseData response = new ListOffsetsResponseData();

    /** One step per awaited result, and one for the handler's pass over the request. */
    private int pendingStepCount = 1;

    Lookup(Exchange exchange) {
      this.exchange = exchange;
    }

    void findOffset(
        TopicDescriptor topic, long timestampMs, ListOffsetsPartitionResponse partition) {
      outputs.findOffset(
          topic,
          partition.partitionIndex(),
          timestampMs < 0 ? Long.MAX_VALUE : timestampMs,
          expectResult(
              partition,
              found -> {
                if (timestampMs == ListOffsetsRequest.EARLIEST_TIMESTAMP) {
                  partition.setOffset(found.startOffset());
                } else if (timestampMs == ListOffsetsRequest.LATEST_TIMESTAMP) {
                  partition.setOffset(found.endOffset());
                } else if (found.baseOffset() < found.endOffset() && exchange.isOpen()) {
                  readTimestamp(topic, found.baseOffset(), partition);
                }
              }));
    }

    void completeStep() {
      if (--pendingStepCount == 0) {
        exchange.sendResponse(response);
      }
    }

    private void readTimestamp(
        TopicDescriptor topic, long offset, ListOffsetsPartitionResponse partition) {
      outputs.fetch(
          topic,
          partition.partitionIndex(),
          offset,
          1,
          expectResult(
              partition,
              read -> {
                if (read.baseOffset() == offset && !read.messages().isEmpty()) {
                  partition
                      .setOffset(offset)
                      .setTimestamp(read.messages().getFirst().timestampMs());
                } else { // Retention has just removed the record, so the client must ask again.
                  partition.setErrorCode(Errors.LEADER_NOT_AVAILABLE.code());
                }
              }));
    }

    private Consumer<FetchResult> expectResult(
        ListOffsetsPartitionResponse partition, Consumer<FetchResult.Records> onRecords) {
      pendingStepCount++;
      return result -> {
        switch (result) {
          case FetchResult.Records records -> onRecords.accept(records);
          case FetchResult.NotLeader _, FetchResult.ForeignOffset _, FetchResult.BeyondEnd _ ->
              partition.setErrorCode(Errors.NOT_LEADER_OR_FOLLOWER.code());
        }
        completeStep();
      };
    }
  }
}
