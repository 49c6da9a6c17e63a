package dev.ebb.cli.connect;

import dev.ebb.cluster.io.ReadFailures;
import dev.ebb.cluster.system.ConfigurationException;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The topic of an Apache Kafka cluster that a connector reads or writes. */
final class KafkaOptions {
  @Option(
      names = "--kafka",
      required = true,
      paramLabel = "HOST:PORT,...",
      description = "The Kafka cluster's bootstrap servers.")
  private String bootstrapServers = "";

  @Option(
      names = "--kafka-topic",
      required = true,
      paramLabel = "TOPIC",
      description = "The Kafka topic, which must exist.")
  private String topic = "";

  @Option(
      names = "--kafka-config",
      paramLabel = "FILE",
      description = "Client properties for the Kafka cluster, such as its credentials.")
  private @Nullable Path configFile;

  @Option(
      names = "--allow-loss",
      description =
          "At the start, skip the records that retention has deleted before they were copied."
              + " A source also continues after Kafka has truncated its log, and a sink skips"
              + " all records that Kafka rejects.")
  private boolean isLossAllowed;

  /** Makes {@code consumer} resume at {@code offset}, and fail if that is deleted. */
  void resumeAt(Consumer<?, ?> consumer, TopicPartition partition, long offset) {
    long minOffset =
        isLossAllowed
            ? consumer.beginningOffsets(List.of(partition)).getOrDefault(partition, 0L)
            : 0;
    consumer.seek(partition, Math.max(offset, minOffset));
  }

  boolean isLossAllowed() {
    return isLossAllowed;
  }

  String getTopic() {
    return topic;
  }

  Map<String, Object> loadConfig() throws IOException {
    return loadConfig(bootstrapServers, configFile);
  }

  static Map<String, Object> loadConfig(String bootstrapServers, @Nullable Path file)
      throws IOException {
    var properties = new Properties();
    if (file != null) {
      try {
        properties.load(new StringReader(Files.readString(file).replaceFirst("^\uFEFF", "")));
      } catch (IOException | IllegalArgumentException e) {
        throw new ConfigurationException(
            "cannot read the properties in " + file + ": " + ReadFailures.describeCause(e), e);
      }
    }
    var config = new HashMap<String, Object>();
    properties
        .stringPropertyNames()
        .forEach(name -> config.put(name, properties.getProperty(name)));
    config.put("bootstrap.servers", bootstrapServers);
    return config;
  }
}
