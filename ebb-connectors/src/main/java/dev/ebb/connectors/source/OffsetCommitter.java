package dev.ebb.connectors.source;

import dev.ebb.cluster.io.EventLoop;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.consumer.internals.GroupCoordinatorNode;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FindCoordinatorRequest;
import org.apache.kafka.common.requests.FindCoordinatorResponse;
import org.apache.kafka.common.requests.OffsetCommitRequest;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Commits a worker's offsets to a consumer group in Kafka. Only lag monitors read them. */
final class OffsetCommitter {
  private static final Logger LOG = LoggerFactory.getLogger(OffsetCommitter.class);

  private final EventLoop loop;
  private final Brokers brokers;
  private final String groupId;
  private final String kafkaTopic;
  private @Nullable Node coordinator;
  private boolean isCommitting;
  private boolean hasWarned;

  OffsetCommitter(EventLoop loop, Brokers brokers, String groupId, String kafkaTopic) {
    this.loop = loop;
    this.brokers = brokers;
    this.groupId = groupId;
    this.kafkaTopic = kafkaTopic;
  }

  /** Does nothing while a commit is pending. */
  void commitOffsets(Map<Integer, Long> offsetsByPartition) {
    List<Node> nodes = brokers.getTopic().nodes();
    if (isCommitting || nodes.isEmpty() || offsetsByPartition.isEmpty()) {
      return;
    }
    isCommitting = true;
    CompletableFuture<Node> target =
        coordinator != null
            ? CompletableFuture.completedFuture(coordinator)
            : findCoordinator(nodes.get(loop.getRandom().nextInt(nodes.size())));
    loop.whenComplete(
        target.thenCompose(node -> sendCommit(node, offsetsByPartition)),
        node -> {
          isCommitting = false;
          coordinator = node;
        },
        this::handleFailure);
  }

  private CompletableFuture<Node> findCoordinator(Node anyNode) {
    var request =
        new FindCoordinatorRequestData()
            .setKeyType(FindCoordinatorRequest.CoordinatorType.GROUP.id())
            .setKey(groupId);
    return brokers
        .sendRequest(anyNode, new FindCoordinatorRequest.Builder(request))
        .thenApply(
            reply -> {
              var found = ((FindCoordinatorResponse) reply.response()).coordinators().getFirst();
              Errors.forCode(found.errorCode()).maybeThrow();
              // This class of node has its own connection, since a commit would delay the fetches.
              return new GroupCoordinatorNode(found.nodeId(), found.host(), found.port());
            });
  }

  private CompletableFuture<Node> sendCommit(Node node, Map<Integer, Long> offsetsByPartition) {
    var topic = new OffsetCommitRequestData.OffsetCommitRequestTopic().setName(kafkaTopic);
    offsetsByPartition.forEach(
        (partition, offset) ->
            topic
                .partitions()
                .add(
                    new OffsetCommitRequestData.OffsetCommitRequestPartition()
                        .setPartitionIndex(partition)
                        .setCommittedOffset(offset)));
    var request = new OffsetCommitRequestData().setGroupId(groupId).setTopics(List.of(topic));
    return brokers
        .sendRequest(node, OffsetCommitRequest.Builder.forTopicNames(request))
        .thenApply(
            reply -> {
              reply.response().errorCounts().keySet().forEach(Errors::maybeThrow);
              return node;
            });
  }

  private void handleFailure(Throwable failure) {
    isCommitting = false;
    coordinator = null;
    if (failure instanceof ApiException && !(failure instanceof RetriableException) && !hasWarned) {
      hasWarned = true;
      LOG.warn("Cannot commit offsets to the Kafka group '{}': {}", groupId, failure.getMessage());
    }
  }
}
