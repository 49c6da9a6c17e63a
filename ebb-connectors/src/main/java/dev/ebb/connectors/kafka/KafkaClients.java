package dev.ebb.connectors.kafka;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/** What the source and the sink do alike with Kafka's clients. */
public final class KafkaClients {
  /** Ebb exports its own metrics, and JMX would cost a new worker a tenth of a second. */
  private static final Map<String, Object> DEFAULTS =
      Map.of("client.id", "ebb", "metric.reporters", "", "enable.metrics.push", false);

  /** A producer allocates these on the worker's heap, and a sink's transactions need no more. */
  private static final Map<String, Long> MAX_SIZES =
      Map.of("buffer.memory", 32L << 20, "batch.size", 1L << 20);

  private KafkaClients() {}

  /** Returns a mutable configuration with the user's {@code properties}. */
  public static Map<String, Object> createConfig(Map<String, String> properties) {
    var config = new HashMap<>(DEFAULTS);
    config.putAll(properties);
    MAX_SIZES.forEach(
        (name, maxBytes) ->
            config.computeIfPresent(
                name,
                (_, value) ->
                    Long.toString(
                        Math.min(
                            maxBytes,
                            (Long) ConfigDef.parseType(name, value, ConfigDef.Type.LONG)))));
    return config;
  }

  /**
   * Returns the configuration of a consumer that fails, instead of skipping, at deleted records.
   */
  public static Map<String, Object> createConsumerConfig(Map<String, String> properties) {
    Map<String, Object> config = createConfig(properties);
    config.remove("group.id");
    config.putAll(
        Map.of(
            "isolation.level",
            "read_committed",
            "auto.offset.reset",
            "none",
            "enable.auto.commit",
            false,
            "allow.auto.create.topics",
            false,
            "key.deserializer",
            ByteArrayDeserializer.class,
            "value.deserializer",
            ByteArrayDeserializer.class));
    return config;
  }

  public static TopicDescription describeTopic(Admin admin, String topic)
      throws IOException, InterruptedException {
    return Objects.requireNonNull(
        awaitResult(
                admin.describeTopics(List.of(topic)).allTopicNames(),
                "cannot describe topic '" + topic + "'")
            .get(topic));
  }

  public static <T> T awaitResult(Future<T> future, String failureDescription)
      throws IOException, InterruptedException {
    try {
      return future.get();
    } catch (ExecutionException e) {
      throw new IOException(failureDescription, e.getCause());
    }
  }
}
