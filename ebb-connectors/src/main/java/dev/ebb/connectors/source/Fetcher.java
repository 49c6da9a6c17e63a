package dev.ebb.connectors.source;

import dev.ebb.cluster.control.ConnectorReport.Problem;
import dev.ebb.cluster.control.ConnectorReport.Severity;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.connectors.common.ConnectorException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.ListOffsetsResponse;
import org.jspecify.annotations.Nullable;

/**
 * Sends each broker one request at a time for all of a worker's partitions that it leads. A request
 * waits for no records, since the worker's ticks time it.
 */
final class Fetcher {
  /** Later versions name topics by id, which older brokers lack. */
  private static final short LAST_VERSION_WITH_NAMES = 12;

  /** A broker gives these answers for a partition that exists. */
  private static final Set<Errors> EXISTENCE_ERRORS =
      Set.of(Errors.NONE, Errors.OFFSET_OUT_OF_RANGE, Errors.NOT_LEADER_OR_FOLLOWER);

  private final EventLoop loop;
  private final Brokers brokers;
  private final Consumer<Object> onResponse;
  private final Set<Integer> busyNodeIds = new HashSet<>();

  /** {@code onResponse} gets an object that identifies the broker. */
  Fetcher(EventLoop loop, Brokers brokers, Consumer<Object> onResponse) {
    this.loop = loop;
    this.brokers = brokers;
    this.onResponse = onResponse;
  }

  /**
   * Fetches for {@code copiers}, where their leaders have no request yet.
   *
   * @param partitionCount the number of partitions that all tasks know
   */
  void fetchRecords(List<PartitionCopier> copiers, int partitionCount) {
    Brokers.Topic topic = brokers.getTopic();
    for (PartitionCopier copier : copiers) {
      if (!topic.leaders().containsKey(copier.getPartition().partition())) {
        copier.handleFailure(
            new Problem(Severity.RETRYING, copier.getPartition() + " has no leader in Kafka"));
      }
    }
    groupByLeader(copiers, topic)
        .forEach(
            (node, led) -> {
              if (busyNodeIds.add(node.id())) {
                sendFetch(node, led, topic, partitionCount);
              }
            });
  }

  /** Asks for the ends of partitions that do not fetch, so that their lag stays current. */
  void updateEndOffsets(List<PartitionCopier> copiers) {
    long requestTimeMs = loop.getWallTimeMs();
    Brokers.Topic topic = brokers.getTopic();
    groupByLeader(copiers, topic)
        .forEach(
            (node, led) -> {
              if (!busyNodeIds.contains(node.id())) {
                loop.whenComplete(
                    listOffsets(node, led, topic, ListOffsetsRequest.LATEST_TIMESTAMP),
                    offsets ->
                        offsets.forEach(
                            (copier, offset) -> copier.recordEndOffset(offset, requestTimeMs)),
                    _ -> brokers.requestMetadata());
              }
            });
  }

  private Map<Node, List<PartitionCopier>> groupByLeader(
      List<PartitionCopier> copiers, Brokers.Topic topic) {
    var copiersByLeader = new HashMap<Node, List<PartitionCopier>>();
    for (PartitionCopier copier : copiers) {
      Brokers.Leader leader = topic.leaders().get(copier.getPartition().partition());
      if (leader == null) {
        brokers.requestMetadata();
      } else {
        copiersByLeader.computeIfAbsent(leader.node(), _ -> new ArrayList<>()).add(copier);
      }
    }
    return copiersByLeader;
  }

  /**
   * The request also names the partition after the last. Records that are newer than an added
   * partition must not advance a watermark before the tasks know it, and metadata may be older than
   * the records.
   */
  private void sendFetch(
      Node node, List<PartitionCopier> copiers, Brokers.Topic topic, int partitionCount) {
    var partitions = new LinkedHashMap<TopicPartition, FetchRequest.PartitionData>();
    // A broker exceeds the size limits only for the first partition with records, so that must
    // vary.
    Collections.rotate(copiers, loop.getRandom().nextInt(copiers.size()));
    for (PartitionCopier copier : copiers) {
      partitions.put(
          copier.getPartition(), copier.beginFetch(topic.id(), getLeaderEpoch(topic, copier)));
    }
    var next = new TopicPartition(copiers.getFirst().getPartition().topic(), partitionCount);
    partitions.put(
        next,
        new FetchRequest.PartitionData(
            topic.id(), 0, FetchRequest.INVALID_LOG_START_OFFSET, 0, Optional.empty()));
    short maxVersion =
        topic.id().equals(Uuid.ZERO_UUID) ? LAST_VERSION_WITH_NAMES : ApiKeys.FETCH.latestVersion();
    FetchRequest.Builder request =
        FetchRequest.Builder.forConsumer(
                maxVersion, /* maxWait= */ 0, /* minBytes= */ 0, partitions)
            .isolationLevel(IsolationLevel.READ_COMMITTED)
            .setMaxBytes(SourceBudget.MAX_RESPONSE_BYTES);
    long requestTimeMs = loop.getWallTimeMs();
    loop.whenComplete(
        brokers.sendRequest(node, request),
        reply -> {
          busyNodeIds.remove(node.id());
          var response = (FetchResponse) reply.response();
          var results = response.responseData(Map.of(topic.id(), next.topic()), reply.version());
          FetchResponseData.PartitionData probe = results.get(next);
          if (probe != null && EXISTENCE_ERRORS.contains(Errors.forCode(probe.errorCode()))) {
            failFetch(copiers, null);
          } else {
            copiers.forEach(
                copier ->
                    handleResult(
                        node,
                        topic,
                        copier,
                        results.get(copier.getPartition()),
                        requestTimeMs,
                        reply.connectionCount()));
          }
          onResponse.accept(node);
        },
        failure -> {
          busyNodeIds.remove(node.id());
          failFetch(copiers, ConnectorException.toProblem(failure, Severity.RETRYING));
        });
  }

  /** {@code result} is null if a quota has emptied the response. */
  private void handleResult(
      Node node,
      Brokers.Topic topic,
      PartitionCopier copier,
      FetchResponseData.@Nullable PartitionData result,
      long requestTimeMs,
      long connectionCount) {
    Errors error = result == null ? Errors.NONE : Errors.forCode(result.errorCode());
    if (result == null || copier.needsRestart()) {
      copier.handleFailure(null);
    } else if (error == Errors.NONE) {
      copier.handleResponse(result, requestTimeMs, connectionCount);
    } else if (error == Errors.OFFSET_OUT_OF_RANGE) {
      findBounds(node, topic, copier);
    } else {
      failFetch(
          List.of(copier),
          new Problem(
              Severity.RETRYING, "cannot read " + copier.getPartition() + ": " + error.message()));
    }
  }

  private void findBounds(Node node, Brokers.Topic topic, PartitionCopier copier) {
    List<PartitionCopier> copiers = List.of(copier);
    loop.whenComplete(
        listOffsets(node, copiers, topic, ListOffsetsRequest.EARLIEST_TIMESTAMP)
            .thenCombine(
                listOffsets(node, copiers, topic, ListOffsetsRequest.LATEST_TIMESTAMP),
                (starts, ends) ->
                    List.of(
                        Objects.requireNonNull(starts.get(copier)),
                        Objects.requireNonNull(ends.get(copier)))),
        bounds ->
            copier.handleOutOfRange(bounds.getFirst(), bounds.getLast(), loop.getWallTimeMs()),
        failure -> failFetch(copiers, ConnectorException.toProblem(failure, Severity.RETRYING)));
  }

  private void failFetch(List<PartitionCopier> copiers, @Nullable Problem cause) {
    copiers.forEach(copier -> copier.handleFailure(cause));
    brokers.requestMetadata();
  }

  private CompletableFuture<Map<PartitionCopier, Long>> listOffsets(
      Node node, List<PartitionCopier> copiers, Brokers.Topic topic, long timestamp) {
    var query = new HashMap<TopicPartition, ListOffsetsRequestData.ListOffsetsPartition>();
    var copiersByIndex = new HashMap<Integer, PartitionCopier>();
    for (PartitionCopier copier : copiers) {
      copiersByIndex.put(copier.getPartition().partition(), copier);
      query.put(
          copier.getPartition(),
          new ListOffsetsRequestData.ListOffsetsPartition()
              .setPartitionIndex(copier.getPartition().partition())
              .setCurrentLeaderEpoch(
                  getLeaderEpoch(topic, copier).orElse(ListOffsetsResponse.UNKNOWN_EPOCH))
              .setTimestamp(timestamp));
    }
    ListOffsetsRequest.Builder request =
        ListOffsetsRequest.Builder.forConsumer(
                /* requireTimestamp= */ false, IsolationLevel.READ_UNCOMMITTED)
            .setTargetTimes(ListOffsetsRequest.toListOffsetsTopics(query));
    return brokers
        .sendRequest(node, request)
        .thenApply(
            reply -> {
              var offsets = new HashMap<PartitionCopier, Long>();
              for (var result :
                  ((ListOffsetsResponse) reply.response()).topics().getFirst().partitions()) {
                Errors.forCode(result.errorCode()).maybeThrow();
                offsets.put(
                    Objects.requireNonNull(copiersByIndex.get(result.partitionIndex())),
                    result.offset());
              }
              return offsets;
            });
  }

  private static Optional<Integer> getLeaderEpoch(Brokers.Topic topic, PartitionCopier copier) {
    return Objects.requireNonNull(topic.leaders().get(copier.getPartition().partition())).epoch();
  }
}
