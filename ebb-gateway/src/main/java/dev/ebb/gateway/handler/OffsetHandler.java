package dev.ebb.gateway.handler;

import dev.ebb.cluster.catalog.CommittedOffset;
import dev.ebb.cluster.catalog.SinkGroups;
import dev.ebb.gateway.group.GroupCoordinator;
import dev.ebb.gateway.group.MemberIdentity;
import dev.ebb.worker.topic.TopicService.TopicDescriptor;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetCommitResponseData.OffsetCommitResponsePartition;
import org.apache.kafka.common.message.OffsetCommitResponseData.OffsetCommitResponseTopic;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopic;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartition;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseTopic;
import org.apache.kafka.common.protocol.Errors;

/** Stores and reads the offsets of consumer groups. */
public final class OffsetHandler {
  /** Kafka's default for {@code offset.metadata.max.bytes}. */
  private static final int MAX_METADATA_LENGTH = 4096;

  private static final short FIRST_FETCH_VERSION_WITH_ERROR = 2;

  private final GroupCoordinator coordinator;
  private final TopicDirectory directory;

  public OffsetHandler(GroupCoordinator coordinator, TopicDirectory directory) {
    this.coordinator = coordinator;
    this.directory = directory;
  }

  public void handleCommit(OffsetCommitRequestData request, Exchange exchange) {
    var response = new OffsetCommitResponseData();
    var offsets = new ArrayList<CommittedOffset>();
    var validPartitions = new ArrayList<OffsetCommitResponsePartition>();
    var validator = new ReadValidator();
    // A sink's group names the writers of its partitions, or has a restored cluster's offsets.
    boolean isSinkGroup = SinkGroups.isSinkGroup(request.groupId());
    for (OffsetCommitRequestTopic requested : request.topics()) {
      TopicDescriptor topic = directory.findTopic(requested.name());
      var topicResponse = new OffsetCommitResponseTopic().setName(requested.name());
      response.topics().add(topicResponse);
      for (OffsetCommitRequestPartition commit : requested.partitions()) {
        int index = commit.partitionIndex();
        String metadata = Objects.requireNonNullElse(commit.committedMetadata(), "");
        Errors error =
            topic == null
                ? Errors.UNKNOWN_TOPIC_OR_PARTITION
                : validator.checkPartition(topic, index);
        if (metadata.length() > MAX_METADATA_LENGTH) {
          error = Errors.OFFSET_METADATA_TOO_LARGE;
        } else if (isSinkGroup) {
          error = Errors.INVALID_GROUP_ID;
        }
        var partition =
            new OffsetCommitResponsePartition().setPartitionIndex(index).setErrorCode(error.code());
        topicResponse.partitions().add(partition);
        if (error == Errors.NONE) {
          offsets.add(
              new CommittedOffset(requested.name(), index, commit.committedOffset(), metadata));
          validPartitions.add(partition);
        }
      }
    }
    Consumer<Errors> respond =
        error -> {
          validPartitions.forEach(partition -> partition.setErrorCode(error.code()));
          exchange.sendResponse(response);
        };
    if (isSinkGroup) {
      exchange.sendResponse(response);
      return;
    }
    var identity = new MemberIdentity(request.memberId(), request.groupInstanceId());
    coordinator.modifyGroup(
        request.groupId(),
        exchange.getAuthenticator().getUser(),
        respond,
        group ->
            group.commitOffsets(identity, request.generationIdOrMemberEpoch(), offsets, respond));
  }

  public void handleFetch(OffsetFetchRequestData request, Exchange exchange) {
    coordinator.readOffsets(
        request.groupId(),
        error -> sendOffsets(request, List.of(), error, exchange),
        offsets -> sendOffsets(request, offsets, Errors.NONE, exchange));
  }

  private static void sendOffsets(
      OffsetFetchRequestData request,
      List<CommittedOffset> stored,
      Errors error,
      Exchange exchange) {
    var offsets = new HashMap<TopicPartition, CommittedOffset>();
    stored.forEach(
        offset -> offsets.put(new TopicPartition(offset.topic(), offset.partition()), offset));
    var response = new OffsetFetchResponseData();
    if (exchange.getVersion() >= FIRST_FETCH_VERSION_WITH_ERROR) {
      response.setErrorCode(error.code());
    }
    for (OffsetFetchRequestTopic topic :
        request.topics() != null ? request.topics() : listPartitions(stored)) {
      var topicResponse = new OffsetFetchResponseTopic().setName(topic.name());
      response.topics().add(topicResponse);
      // A repeated partition would repeat its metadata, and multiply the response's size.
      for (int index : new LinkedHashSet<>(topic.partitionIndexes())) {
        CommittedOffset offset = offsets.get(new TopicPartition(topic.name(), index));
        topicResponse
            .partitions()
            .add(
                new OffsetFetchResponsePartition()
                    .setPartitionIndex(index)
                    .setErrorCode(error.code())
                    .setCommittedOffset(offset == null ? -1 : offset.offset())
                    .setMetadata(offset == null ? "" : offset.metadata()));
      }
    }
    exchange.sendResponse(response);
  }

  private static List<OffsetFetchRequestTopic> listPartitions(List<CommittedOffset> offsets) {
    var topics = new LinkedHashMap<String, OffsetFetchRequestTopic>();
    for (CommittedOffset offset : offsets) {
      topics
          .computeIfAbsent(offset.topic(), name -> new OffsetFetchRequestTopic().setName(name))
          .partitionIndexes()
          .add(offset.partition());
    }
    return List.copyOf(topics.values());
  }
}
