package dev.ebb.cli.connect;

import dev.ebb.api.codec.Bytes;
import dev.ebb.cli.client.UrlOption;
import dev.ebb.cluster.catalog.ConnectorDefinition;
import dev.ebb.deploy.ContentStore;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.OffsetDateTime;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code ebb connect source}. */
@Command(name = "source", description = "Copy a Kafka topic into an input topic, exactly once.")
final class KafkaSourceCommand implements Callable<Integer> {
  @Parameters(paramLabel = "TOPIC", description = "An input topic.")
  private String topic = "";

  @Option(
      names = "--start-time",
      paramLabel = "TIME",
      description =
          "Start at the first record of this time or later, as 2026-03-31T06:00:00Z. A later run"
              + " cannot change it. Default: the oldest record.")
  private @Nullable OffsetDateTime startTime;

  @Option(
      names = "--kafka-group",
      paramLabel = "GROUP",
      description =
          "The Kafka group that gets the offsets, for lag monitors. Default:"
              + " ebb-source:CLUSTER:TOPIC.")
  private @Nullable String groupId;

  @Option(
      names = "--allow-duplicates",
      description =
          "Start although the input has copied another Kafka topic of this name, whose records this"
              + " one may repeat, as after a restore.")
  private boolean allowsDuplicates;

  @Mixin private KafkaOptions kafka = new KafkaOptions();
  @Mixin private ConnectorOptions connector = new ConnectorOptions();
  @Mixin private UrlOption urlOption = new UrlOption();

  @Override
  public Integer call() throws IOException, InterruptedException {
    Map<String, String> properties = kafka.loadProperties();
    Map<String, Bytes> files = PropertiesFile.takeFiles(properties, KafkaOptions.FILE_PROPERTIES);
    if (groupId != null) {
      properties.put("group.id", groupId);
    }
    var options =
        new ConnectorDefinition.Options(
            connector.allowsLoss(),
            allowsDuplicates,
            startTime == null ? null : toTimeMs(startTime),
            List.of());
    // An input may have sources in several Kafka clusters, whose topics have the same name.
    String serversHash =
        ContentStore.computeHash(kafka.getBootstrapServers().getBytes(StandardCharsets.UTF_8));
    String name = "%s-from-%s-%.6s".formatted(topic, kafka.getTopic(), serversHash);
    return connector.runConnector(
        new ConnectorRequest(
            name,
            ConnectorDefinition.KAFKA_SOURCE,
            topic,
            kafka.getTopic(),
            options,
            properties,
            files),
        urlOption::createClient);
  }

  static long toTimeMs(OffsetDateTime time) {
    return Math.max(0, time.toInstant().toEpochMilli());
  }
}
