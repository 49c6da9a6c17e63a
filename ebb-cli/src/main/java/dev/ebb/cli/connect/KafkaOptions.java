package dev.ebb.cli.connect;

import dev.ebb.cluster.system.ConfigurationException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.internals.Topic;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The topic of an Apache Kafka cluster that a connector reads or writes. */
final class KafkaOptions {
  static final List<String> FILE_PROPERTIES =
      List.of("ssl.keystore.location", "ssl.truststore.location");

  @Option(
      names = "--kafka",
      required = true,
      paramLabel = "HOST:PORT,...",
      description = "The Kafka cluster's bootstrap servers, as the workers reach them.")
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

  String getBootstrapServers() {
    return bootstrapServers;
  }

  String getTopic() {
    if (!Topic.isValid(topic)) {
      throw new ConfigurationException(
          "--kafka-topic '" + topic + "' is no valid name of a Kafka topic");
    }
    return topic;
  }

  Map<String, String> loadProperties() {
    return loadProperties(bootstrapServers, configFile);
  }

  /** Resolves the variables of config providers here, since they refer to this machine. */
  static Map<String, String> loadProperties(String bootstrapServers, @Nullable Path file) {
    var properties = new HashMap<String, String>();
    try {
      new AbstractConfig(new ConfigDef(), PropertiesFile.readProperties(file), /* doLog= */ false)
          .originals()
          .forEach((name, value) -> properties.put(name, value.toString()));
    } catch (KafkaException e) {
      throw new ConfigurationException(
          "cannot resolve the variables in " + file + ": " + e.getMessage(), e);
    }
    // A file that other programs use too may have their group, whose offsets must not change.
    properties
        .keySet()
        .removeIf(
            name -> name.matches("config\\.providers.*|group\\.id|(key|value)\\.(de)?serializer"));
    properties.put("bootstrap.servers", bootstrapServers);
    return properties;
  }
}
