package dev.ebb.cli.connect;

import dev.ebb.api.codec.Bytes;
import dev.ebb.cli.client.AdminClient;
import dev.ebb.cli.client.UrlOption;
import dev.ebb.cluster.catalog.ConnectorDefinition;
import dev.ebb.cluster.system.ConfigurationException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code ebb connect sink}. */
@Command(name = "sink", description = "Copy an output topic into a Kafka topic, exactly once.")
final class KafkaSinkCommand implements Callable<Integer> {
  @Option(
      names = "--name",
      paramLabel = "NAME",
      description =
          "Tells this sink from one between topics of the same names in another Kafka cluster.")
  private @Nullable String name;

  @Option(
      names = "--bootstrap",
      paramLabel = "HOST:PORT,...",
      description =
          "The Kafka ports of Ebb's workers, which name the admin API. It replaces --url.")
  private @Nullable String bootstrapServers;

  @Option(
      names = "--client-config",
      paramLabel = "FILE",
      description = "A user's java.properties, if Ebb is secured. It replaces --credentials.")
  private @Nullable Path clientConfigFile;

  @Mixin private SinkOptions sink = new SinkOptions();
  @Mixin private KafkaOptions kafka = new KafkaOptions();
  @Mixin private UrlOption urlOption = new UrlOption();

  @Override
  public Integer call() throws IOException, InterruptedException {
    Map<String, String> properties = kafka.loadProperties();
    Map<String, Bytes> files = PropertiesFile.takeFiles(properties, KafkaOptions.FILE_PROPERTIES);
    Supplier<AdminClient> clients = urlOption::createClient;
    if (!urlOption.isGiven()) {
      clients =
          new KafkaPortLookup(
                  KafkaOptions.loadProperties(
                      Objects.requireNonNullElse(bootstrapServers, "127.0.0.1:9092"),
                      clientConfigFile))
              ::createClient;
    } else if (bootstrapServers != null || clientConfigFile != null) {
      throw new ConfigurationException(
          "give either --url and --credentials, or --bootstrap and --client-config");
    }
    String target = kafka.getTopic() + (name == null ? "" : "@" + name);
    return sink.runSink(ConnectorDefinition.KAFKA_SINK, target, properties, files, clients);
  }
}
