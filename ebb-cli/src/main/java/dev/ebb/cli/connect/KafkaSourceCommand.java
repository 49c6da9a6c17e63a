package dev.ebb.cli.connect;

import dev.ebb.cli.client.RetryingClient;
import dev.ebb.cli.client.UrlOption;
import java.io.IOException;
import java.time.OffsetDateTime;
import java.util.Map;
import java.util.concurrent.Callable;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code ebb connect source}. */
@Command(name = "source", description = "Copy a Kafka topic into an input topic.")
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

  @Mixin private KafkaOptions kafka = new KafkaOptions();
  @Mixin private UrlOption urlOption = new UrlOption();

  @Override
  public Integer call() throws IOException, InterruptedException {
    Map<String, Object> config = kafka.loadConfig();
    try (var client = new RetryingClient(urlOption.createClient());
        var admin = Admin.create(config);
        var consumer = KafkaClients.createConsumer(config);
        var source = new KafkaSource(topic, kafka, startTime, client, admin, consumer)) {
      source.copyTopic();
      return 0;
    } catch (KafkaException e) {
      throw KafkaClients.describeFailure(e);
    }
  }
}
