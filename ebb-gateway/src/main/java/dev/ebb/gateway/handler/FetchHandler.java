package dev.ebb.gateway.handler;

import dev.ebb.cluster.io.EventLoop;
import dev.ebb.gateway.Limits;
import dev.ebb.gateway.MemoryBudget;
import dev.ebb.worker.topic.OutputReader;
import dev.ebb.worker.topic.TopicService;
import dev.ebb.worker.topic.TopicService.TopicDescriptor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.FetchRequestData.ForgottenTopic;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.FetchableTopicResponse;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.FetchMetadata;
import org.apache.kafka.common.requests.FetchResponse;
import org.jspecify.annotations.Nullable;

/**
 * Resolves the partitions of a Fetch request, and starts its long poll. Both isolation levels see
 * the same records, because an output is final as soon as it is visible.
 */
public final class FetchHandler {
  private static final short FIRST_VERSION_WITH_TOPIC_IDS = 13;

  private static final long REFRESH_INTERVAL_NANOS = Duration.ofSeconds(10).toNanos();

  /** The session that a connection keeps between its requests. */
  private static final class RetainedSession {
    final FetchSession session;
    int partitionCount;
    long refreshNanos;

    RetainedSession(FetchSession session, long nowNanos) {
      this.session = session;
      refreshNanos = nowNanos;
    }
  }

  private final Map<Long, RetainedSession> sessionsByConnection = new HashMap<>();
  private final EventLoop loop;
  private final OutputReader outputs;
  private final TopicDirectory directory;
  private final MemoryBudget budget;
  private final LeadershipMonitor leadership;
  private final ForeignOffsets foreignOffsets;
  private int retainedPartitionCount;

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
    RetainedSession retained = sessionsByConnection.get(exchange.getConnectionId());
    if (retained == null) {
      retained = new RetainedSession(createSession(exchange), loop.getNanoTime());
      sessionsByConnection.put(exchange.getConnectionId(), retained);
      long connectionId = exchange.getConnectionId();
      exchange.whenClosed(
          () -> clearSession(Objects.requireNonNull(sessionsByConnection.remove(connectionId))));
    }
    if (request.sessionEpoch() <= FetchMetadata.INITIAL_EPOCH) {
      // A pipelined request gets a session of its own.
      boolean isPipelined = retained.session.isInUse();
      handleFullRequest(
          request,
          exchange,
          isPipelined ? new RetainedSession(createSession(exchange), loop.getNanoTime()) : retained,
          !isPipelined);
    } else if (request.sessionId() == FetchMetadata.INVALID_SESSION_ID
        || request.sessionId() != retained.session.getId()) {
      exchange.sendResponse(createFailure(Errors.FETCH_SESSION_ID_NOT_FOUND));
    } else if (!retained.session.expectsEpoch(request.sessionEpoch())) {
      exchange.sendResponse(createFailure(Errors.INVALID_FETCH_SESSION_EPOCH));
    } else {
      handleIncrementalRequest(request, exchange, retained);
    }
  }

  private void handleFullRequest(
      FetchRequestData request, Exchange exchange, RetainedSession retained, boolean canRetain) {
    FetchSession session = retained.session;
    int partitionCount =
        request.topics().stream().mapToInt(topic -> topic.partitions().size()).sum();
    boolean isRetained = canRetain && tryReservePartitions(retained, partitionCount);
    session.beginFullRequest(
        isRetained && request.sessionEpoch() == FetchMetadata.INITIAL_EPOCH
            ? loop.getRandom().nextInt(1, Integer.MAX_VALUE)
            : FetchMetadata.INVALID_SESSION_ID);
    var response = new FetchResponseData();
    var partitionWriters = new ArrayList<Runnable>(partitionCount);
    var validator = new ReadValidator();
    boolean hasError = false;
    for (FetchTopic requestedTopic : request.topics()) {
      TopicDescriptor topic = findTopic(requestedTopic.topic(), requestedTopic.topicId(), exchange);
      List<PartitionData> partitions =
          addTopic(response, requestedTopic.topic(), requestedTopic.topicId());
      for (FetchPartition requested : requestedTopic.partitions()) {
        Errors error =
            topic == null
                ? getUnknownTopicError(exchange)
                : validator.checkPartition(topic, requested.partition());
        if (topic != null && error == Errors.NONE) {
          PartitionReader reader = session.listPartition(topic, requested);
          partitionWriters.add(
              () -> partitions.add(reader.createResponse(response, exchange.getVersion())));
        } else {
          hasError = true;
          partitionWriters.add(() -> partitions.add(createFailure(requested, error)));
        }
      }
    }
    session.removeUnlisted();
    refreshIfDue(retained);
    // An incremental request would not repeat the partitions that have failed.
    response.setSessionId(hasError ? FetchMetadata.INVALID_SESSION_ID : session.getId());
    startFetch(
        request,
        exchange,
        session,
        !hasError,
        () -> {
          partitionWriters.forEach(Runnable::run);
          if (!isRetained) {
            clearSession(retained);
          }
          return response;
        });
  }

  private void handleIncrementalRequest(
      FetchRequestData request, Exchange exchange, RetainedSession retained) {
    FetchSession session = retained.session;
    session.beginRequest();
    if (!tryUpdatePartitions(request, exchange, session)
        || !tryReservePartitions(retained, session.getPartitionCount())
        || (refreshIfDue(retained) && !session.listTopics().stream().allMatch(this::isCurrent))) {
      // The client then sends a full request, whose response has each partition's error.
      clearSession(retained);
      session.beginFullRequest(FetchMetadata.INVALID_SESSION_ID);
      session.endRequest();
      exchange.sendResponse(createFailure(Errors.FETCH_SESSION_ID_NOT_FOUND));
      return;
    }
    startFetch(
        request, exchange, session, true, () -> createChanges(session, exchange.getVersion()));
  }

  private boolean tryUpdatePartitions(
      FetchRequestData request, Exchange exchange, FetchSession session) {
    var validator = new ReadValidator();
    for (FetchTopic requestedTopic : request.topics()) {
      TopicDescriptor topic = findTopic(requestedTopic.topic(), requestedTopic.topicId(), exchange);
      for (FetchPartition requested : requestedTopic.partitions()) {
        if (topic == null
            || validator.checkPartition(topic, requested.partition()) != Errors.NONE) {
          return false;
        }
        session.listPartition(topic, requested);
      }
    }
    for (ForgottenTopic forgotten : request.forgottenTopicsData()) {
      TopicDescriptor topic = findTopic(forgotten.topic(), forgotten.topicId(), exchange);
      if (topic == null) {
        return false;
      }
      forgotten.partitions().forEach(partition -> session.removePartition(topic, partition));
    }
    return true;
  }

  private FetchResponseData createChanges(FetchSession session, short version) {
    var response = new FetchResponseData().setSessionId(session.getId());
    var partitionsByTopic = new HashMap<TopicDescriptor, List<PartitionData>>();
    for (PartitionReader reader : session.getActiveReaders()) {
      partitionsByTopic
          .computeIfAbsent(
              reader.getTopic(),
              topic -> addTopic(response, topic.name(), directory.getTopicId(topic)))
          .add(reader.createResponse(response, version));
    }
    return response;
  }

  private void startFetch(
      FetchRequestData request,
      Exchange exchange,
      FetchSession session,
      boolean mayWait,
      Supplier<FetchResponseData> responseFactory) {
    long maxWaitMs =
        mayWait ? Math.clamp(request.maxWaitMs(), 0, Limits.MAX_FETCH_WAIT.toMillis()) : 0;
    var bounds =
        new PendingFetch.Bounds(
            request.minBytes(), request.maxBytes(), Duration.ofMillis(maxWaitMs));
    new PendingFetch(loop, budget, leadership, exchange, bounds, session, responseFactory).start();
  }

  private FetchSession createSession(Exchange exchange) {
    long connectionId = exchange.getConnectionId();
    String client = exchange.describeClient();
    return new FetchSession(
        (topic, onChanged) ->
            new PartitionReader(
                outputs,
                directory,
                topic,
                onChanged,
                () -> foreignOffsets.allowsRetry(connectionId, client)));
  }

  private boolean tryReservePartitions(RetainedSession retained, int partitionCount) {
    int newTotal = retainedPartitionCount - retained.partitionCount + partitionCount;
    if (newTotal > Limits.MAX_FETCH_SESSION_PARTITIONS) {
      return false;
    }
    retainedPartitionCount = newTotal;
    retained.partitionCount = partitionCount;
    return true;
  }

  private void clearSession(RetainedSession retained) {
    retained.session.close();
    retainedPartitionCount -= retained.partitionCount;
    retained.partitionCount = 0;
  }

  private boolean refreshIfDue(RetainedSession retained) {
    if (loop.getNanoTime() - retained.refreshNanos < REFRESH_INTERVAL_NANOS) {
      return false;
    }
    retained.refreshNanos = loop.getNanoTime();
    retained.session.activateAllReaders();
    return true;
  }

  private boolean isCurrent(TopicDescriptor topic) {
    return topic.equals(directory.findTopic(topic.name()));
  }

  private @Nullable TopicDescriptor findTopic(String name, Uuid id, Exchange exchange) {
    return usesTopicIds(exchange) ? directory.findTopic(id) : directory.findTopic(name);
  }

  private static Errors getUnknownTopicError(Exchange exchange) {
    return usesTopicIds(exchange) ? Errors.UNKNOWN_TOPIC_ID : Errors.UNKNOWN_TOPIC_OR_PARTITION;
  }

  private static boolean usesTopicIds(Exchange exchange) {
    return exchange.getVersion() >= FIRST_VERSION_WITH_TOPIC_IDS;
  }

  /** Returns the list for the topic's partitions. */
  private static List<PartitionData> addTopic(FetchResponseData response, String name, Uuid id) {
    var topic = new FetchableTopicResponse().setTopic(name).setTopicId(id);
    response.responses().add(topic);
    return topic.partitions();
  }

  private static FetchResponseData createFailure(Errors error) {
    return new FetchResponseData().setErrorCode(error.code());
  }

  private static PartitionData createFailure(FetchPartition requested, Errors error) {
    return new PartitionData()
        .setPartitionIndex(requested.partition())
        .setErrorCode(error.code())
        .setHighWatermark(FetchResponse.INVALID_HIGH_WATERMARK)
        .setRecords(MemoryRecords.EMPTY);
  }
}
