package dev.ebb.gateway.handler;

import com.google.re2j.PatternSyntaxException;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.gateway.group.GroupCoordinator;
import dev.ebb.gateway.group.Heartbeat;
import dev.ebb.gateway.group.IncrementalMembership.Answer;
import dev.ebb.gateway.group.MemberIdentity;
import dev.ebb.gateway.group.PartitionAssignor;
import dev.ebb.gateway.group.TopicPatterns;
import dev.ebb.worker.topic.TopicService.TopicDescriptor;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData.Assignment;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** Serves the consumers that have {@code group.protocol=consumer} (KIP-848). */
public final class IncrementalMembershipHandler {
  /** A partition changes its owner within three intervals. */
  private static final int HEARTBEAT_INTERVAL_MS = 1000;

  private static final int MAX_MEMBER_ID_LENGTH = 36;

  private final EventLoop loop;
  private final GroupCoordinator coordinator;
  private final TopicDirectory directory;

  public IncrementalMembershipHandler(
      EventLoop loop, GroupCoordinator coordinator, TopicDirectory directory) {
    this.loop = loop;
    this.coordinator = coordinator;
    this.directory = directory;
  }

  public void handleHeartbeat(ConsumerGroupHeartbeatRequestData request, Exchange exchange) {
    var response = new ConsumerGroupHeartbeatResponseData();
    Heartbeat heartbeat;
    try {
      heartbeat = parseHeartbeat(request, exchange);
    } catch (ApiException refusal) {
      exchange.sendResponse(
          response
              .setErrorCode(Errors.forException(refusal).code())
              .setErrorMessage(refusal.getMessage()));
      return;
    }
    Consumer<Answer> respond =
        answer ->
            exchange.sendResponse(
                response
                    .setErrorCode(answer.error().code())
                    .setMemberId(heartbeat.identity().memberId())
                    .setMemberEpoch(answer.epoch())
                    .setHeartbeatIntervalMs(HEARTBEAT_INTERVAL_MS)
                    .setAssignment(describeAssignment(answer.assignment())));
    coordinator.modifyGroup(
        request.groupId(),
        exchange.getAuthenticator().getUser(),
        error -> respond.accept(new Answer(error)),
        group ->
            group
                .selectIncremental()
                .ifPresentOrElse(
                    members -> members.acceptHeartbeat(heartbeat, directory.listTopics(), respond),
                    () -> {
                      response.setErrorMessage(
                          "the group still has members with group.protocol=classic");
                      respond.accept(
                          new Answer(MembershipHandler.getProtocolError(heartbeat.epoch() == 0)));
                    }));
  }

  private Heartbeat parseHeartbeat(ConsumerGroupHeartbeatRequestData request, Exchange exchange) {
    if (request.memberEpoch() == 0 && request.rebalanceTimeoutMs() < 0) {
      throw Errors.INVALID_REQUEST.exception("a member that joins needs a rebalance timeout");
    }
    if (request.memberId().length() > MAX_MEMBER_ID_LENGTH) {
      throw Errors.INVALID_REQUEST.exception(
          "the member id exceeds " + MAX_MEMBER_ID_LENGTH + " characters");
    }
    if (request.subscribedTopicRegex() != null) {
      try {
        TopicPatterns.compilePattern(request.subscribedTopicRegex());
      } catch (PatternSyntaxException failure) {
        throw Errors.INVALID_REGULAR_EXPRESSION.exception(failure.getMessage());
      }
    }
    // In version 0, the server chooses the id.
    String memberId =
        request.memberId().isEmpty()
            ? new UUID(loop.getRandom().nextLong(), loop.getRandom().nextLong()).toString()
            : request.memberId();
    return new Heartbeat(
        new MemberIdentity(memberId, request.instanceId()),
        request.memberEpoch(),
        exchange.getClientId(),
        exchange.getClientHost(),
        request.rebalanceTimeoutMs() < 0 ? null : request.rebalanceTimeoutMs(),
        request.subscribedTopicNames(),
        request.subscribedTopicRegex(),
        request.serverAssignor() == null ? null : parseAssignor(request.serverAssignor()),
        request.topicPartitions() == null ? null : parsePartitions(request.topicPartitions()));
  }

  private static PartitionAssignor parseAssignor(String name) {
    return PartitionAssignor.findByName(name)
        .orElseThrow(
            () ->
                Errors.UNSUPPORTED_ASSIGNOR.exception(
                    "group.remote.assignor must be 'uniform' or 'range'"));
  }

  private Set<TopicPartition> parsePartitions(
      List<ConsumerGroupHeartbeatRequestData.TopicPartitions> topics) {
    var partitions = new HashSet<TopicPartition>();
    for (var owned : topics) {
      TopicDescriptor topic = directory.findTopic(owned.topicId());
      if (topic != null) {
        owned
            .partitions()
            .forEach(index -> partitions.add(new TopicPartition(topic.name(), index)));
      }
    }
    return partitions;
  }

  private @Nullable Assignment describeAssignment(@Nullable Set<TopicPartition> partitions) {
    if (partitions == null) {
      return null;
    }
    var assignment = new Assignment();
    for (TopicDescriptor topic : directory.listTopics()) {
      List<Integer> indexes =
          partitions.stream()
              .filter(each -> each.topic().equals(topic.name()))
              .map(TopicPartition::partition)
              .sorted()
              .toList();
      if (!indexes.isEmpty()) {
        assignment
            .topicPartitions()
            .add(
                new ConsumerGroupHeartbeatResponseData.TopicPartitions()
                    .setTopicId(directory.getTopicId(topic))
                    .setPartitions(indexes));
      }
    }
    return assignment;
  }
}
