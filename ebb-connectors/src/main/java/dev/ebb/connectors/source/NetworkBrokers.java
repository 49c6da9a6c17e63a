package dev.ebb.connectors.source;

import dev.ebb.connectors.kafka.KafkaClients;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.apache.kafka.clients.ApiVersions;
import org.apache.kafka.clients.ClientResponse;
import org.apache.kafka.clients.ClientUtils;
import org.apache.kafka.clients.Metadata;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Metric;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.internals.ClusterResourceListeners;
import org.apache.kafka.common.internals.Topic;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.LogContext;
import org.jspecify.annotations.Nullable;

/**
 * Uses the network layer of Kafka's clients, which has their TLS, SASL and metadata handling, on
 * one thread. Kafka's consumer would decompress each batch and create several objects per record.
 */
final class NetworkBrokers implements Brokers {
  private static final int MAX_REQUESTS_IN_FLIGHT = 8;
  private static final Duration IDLE_POLL_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration CONNECT_POLL_TIMEOUT = Duration.ofMillis(20);

  private record Call(
      Node node, AbstractRequest.Builder<?> request, CompletableFuture<Reply> reply) {}

  private final String topicName;
  private final int requestTimeoutMs;
  private final Metrics metrics = new Metrics();
  private final Metadata metadata;
  private final NetworkClient client;
  private final Metric connectionMetric;
  private final Queue<Call> calls = new ConcurrentLinkedQueue<>();
  private volatile Topic topic = Topic.UNKNOWN;
  private volatile @Nullable Exception metadataFailure;
  private volatile boolean isClosed;

  private NetworkBrokers(String topicName, ConsumerConfig config) {
    this.topicName = topicName;
    requestTimeoutMs = config.getInt(ConsumerConfig.REQUEST_TIMEOUT_MS_CONFIG);
    List<String> servers = config.getList(ConsumerConfig.BOOTSTRAP_SERVERS_CONFIG);
    metadata = new TopicMetadata(config);
    ClientUtils.maybeBootstrapMetadataSynchronously(config, servers, metadata);
    client =
        ClientUtils.createNetworkClient(
            config,
            servers,
            metrics,
            "source",
            new LogContext(),
            new ApiVersions(),
            Time.SYSTEM,
            MAX_REQUESTS_IN_FLIGHT,
            metadata,
            /* throttleTimeSensor= */ null,
            /* clientTelemetrySender= */ null);
    connectionMetric =
        metrics.metrics().values().stream()
            .filter(metric -> metric.metricName().name().equals("connection-creation-total"))
            .findAny()
            .orElseThrow();
  }

  /** Blocks during the login. */
  static Brokers connect(String topicName, Map<String, String> properties) {
    Map<String, Object> config = KafkaClients.createConsumerConfig(properties);
    // The operating system's tuning beats the default of 64 KiB, which limits a distant broker.
    config.putIfAbsent(ConsumerConfig.RECEIVE_BUFFER_CONFIG, -1);
    var brokers = new NetworkBrokers(topicName, new ConsumerConfig(config));
    Thread.ofPlatform().name("kafka-source").daemon().start(brokers::serveUntilClosed);
    return brokers;
  }

  @Override
  public Topic getTopic() {
    return topic;
  }

  @Override
  public @Nullable Exception getMetadataFailure() {
    return metadataFailure;
  }

  @Override
  public void requestMetadata() {
    if (!metadata.updateRequested()) {
      metadata.requestUpdate(/* resetEquivalentResponseBackoff= */ true);
      client.wakeup();
    }
  }

  @Override
  public CompletableFuture<Reply> sendRequest(Node node, AbstractRequest.Builder<?> request) {
    var call = new Call(node, request, new CompletableFuture<>());
    calls.add(call);
    client.wakeup();
    return call.reply;
  }

  @Override
  public void close() {
    isClosed = true;
    client.wakeup();
  }

  private void serveUntilClosed() {
    try (metrics;
        client) {
      while (!isClosed) {
        try {
          calls.removeIf(this::trySend);
          client.poll(
              (calls.isEmpty() ? IDLE_POLL_TIMEOUT : CONNECT_POLL_TIMEOUT).toMillis(),
              Time.SYSTEM.milliseconds());
          metadata.maybeThrowAnyException();
        } catch (RuntimeException | LinkageError failure) {
          // A plugin or a malformed response must not end the worker.
          metadataFailure = new KafkaException(failure);
          topic.nodes().forEach(node -> client.disconnect(node.idString()));
          Time.SYSTEM.sleep(CONNECT_POLL_TIMEOUT.toMillis());
        }
      }
    }
  }

  /** Returns false while the call waits for its connection. */
  private boolean trySend(Call call) {
    long nowMs = Time.SYSTEM.milliseconds();
    if (client.ready(call.node, nowMs)) {
      client.send(
          client.newClientRequest(
              call.node.idString(),
              call.request,
              nowMs,
              true,
              requestTimeoutMs,
              response -> completeCall(call, response)),
          nowMs);
      return true;
    }
    if (client.connectionFailed(call.node)) {
      failCall(call, client.authenticationException(call.node));
      return true;
    }
    return false;
  }

  private void completeCall(Call call, ClientResponse response) {
    if (response.hasResponse()) {
      long connectionCount = ((Number) connectionMetric.metricValue()).longValue();
      call.reply.complete(
          new Reply(
              response.responseBody(), response.requestHeader().apiVersion(), connectionCount));
    } else {
      failCall(
          call,
          response.versionMismatch() != null
              ? response.versionMismatch()
              : response.authenticationException());
    }
  }

  private static void failCall(Call call, @Nullable Exception cause) {
    call.reply.completeExceptionally(
        new IOException(
            "cannot reach the broker " + call.node.host() + ":" + call.node.port(), cause));
  }

  /** Its superclass ignores leader epochs that fall, as they do when brokers are restored. */
  private final class TopicMetadata extends Metadata {
    TopicMetadata(ConsumerConfig config) {
      super(
          config.getLong(ConsumerConfig.RETRY_BACKOFF_MS_CONFIG),
          config.getLong(ConsumerConfig.RETRY_BACKOFF_MAX_MS_CONFIG),
          config.getLong(ConsumerConfig.METADATA_MAX_AGE_CONFIG),
          new LogContext(),
          new ClusterResourceListeners());
    }

    @Override
    protected MetadataRequest.Builder newMetadataRequestBuilder() {
      return new MetadataRequest.Builder(List.of(topicName), /* allowAutoTopicCreation= */ false);
    }

    @Override
    public synchronized void update(
        int requestVersion, MetadataResponse response, boolean isPartial, long nowMs) {
      super.update(requestVersion, response, isPartial, nowMs);
      for (MetadataResponse.TopicMetadata described : response.topicMetadata()) {
        var leaders = new HashMap<Integer, Leader>();
        for (MetadataResponse.PartitionMetadata partition : described.partitionMetadata()) {
          partition
              .leaderId
              .map(response.brokersById()::get)
              .ifPresent(
                  node ->
                      leaders.put(partition.partition(), new Leader(node, partition.leaderEpoch)));
        }
        topic =
            new Topic(
                described.error(),
                response.clusterId(),
                described.topicId(),
                described.partitionMetadata().size(),
                leaders,
                List.copyOf(response.brokers()));
        metadataFailure = null;
      }
    }
  }
}
