package dev.ebb.connectors.source;

import dev.ebb.cluster.catalog.TopicIdentity;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.jspecify.annotations.Nullable;

/** Sends requests to the brokers of one topic. Any thread may call it. */
interface Brokers extends AutoCloseable {
  /**
   * A response, and the number of connections that had been opened by then. A broker that was
   * restored from a copy of its disk shows only in a new connection.
   */
  record Reply(AbstractResponse response, short version, long connectionCount) {}

  /**
   * The topic as a broker has last described it. {@code leaders} lacks the partitions without one.
   */
  record Topic(
      Errors error,
      @Nullable String clusterId,
      Uuid id,
      int partitionCount,
      Map<Integer, Leader> leaders,
      List<Node> nodes) {
    static final Topic UNKNOWN =
        new Topic(Errors.BROKER_NOT_AVAILABLE, null, Uuid.ZERO_UUID, 0, Map.of(), List.of());

    TopicIdentity getIdentity() {
      return new TopicIdentity(clusterId, id.toString());
    }
  }

  record Leader(Node node, Optional<Integer> epoch) {}

  Topic getTopic();

  /** Returns why the latest request for metadata has failed, or null. */
  @Nullable Exception getMetadataFailure();

  /** Makes {@link #getTopic} current soon. */
  void requestMetadata();

  CompletableFuture<Reply> sendRequest(Node node, AbstractRequest.Builder<?> request);

  @Override
  void close();
}
