package dev.ebb.cli.connect;

import dev.ebb.admin.topics.SourceRoute;
import dev.ebb.cli.client.AdminClient;
import dev.ebb.cli.client.RetryingClient;
import dev.ebb.cli.client.UrlOption;
import dev.ebb.cluster.control.TaskProgress;
import dev.ebb.cluster.system.ConfigurationException;
import dev.ebb.coordinator.ClusterStatus;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code ebb sources retire}. */
@Command(
    name = "retire",
    description =
        "Stop waiting for a source whose connector has stopped. Its remaining records may then be"
            + " late.")
final class RetireSourceCommand implements Callable<Integer> {
  @Parameters(index = "0", paramLabel = "TOPIC", description = "The input topic.")
  private String topic = "";

  @Parameters(index = "1", paramLabel = "SOURCE", description = "The Kafka topic.")
  private String sourceName = "";

  @Mixin private UrlOption urlOption = new UrlOption();

  @Override
  public Integer call() throws IOException, InterruptedException {
    AdminClient admin = urlOption.createClient();
    try (var client = new RetryingClient(admin)) {
      ClusterStatus.Source source =
          admin.getStatus().sources().stream()
              .filter(each -> each.topic().equals(topic) && each.name().equals(sourceName))
              .findAny()
              .orElseThrow(
                  () ->
                      new ConfigurationException(
                          "topic '%s' has no source '%s'; see 'ebb sources'"
                              .formatted(topic, sourceName)));
      if (source.stoppedPartitions().isEmpty()) {
        throw new ConfigurationException(
            "the connector of source '" + sourceName + "' is running; stop it first");
      }
      for (TaskProgress.Source partition : source.stoppedPartitions()) {
        client.postJson(
            "/retired-sources/" + RetryingClient.encodeText(topic),
            new SourceRoute.Retirement(partition.id(), partition.partition()));
      }
      System.out.printf(
          "retired %d of %d partitions of source '%s'%n",
          source.stoppedPartitions().size(), source.partitions(), sourceName);
    }
    return 0;
  }
}
