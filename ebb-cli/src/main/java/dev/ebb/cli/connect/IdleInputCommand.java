package dev.ebb.cli.connect;

import dev.ebb.admin.topics.SourceRoute;
import dev.ebb.cli.client.RetryingClient;
import dev.ebb.cli.client.UrlOption;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code ebb sources idle}. */
@Command(
    name = "idle",
    description =
        "Stop waiting for an input topic that has had no record and no connector. Its first records"
            + " may then be late.")
final class IdleInputCommand implements Callable<Integer> {
  @Parameters(paramLabel = "TOPIC", description = "The input topic.")
  private String topic = "";

  @Mixin private UrlOption urlOption = new UrlOption();

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (var client = new RetryingClient(urlOption.createClient())) {
      client.postJson("/idle-inputs", new SourceRoute.IdleInput(topic));
    }
    System.out.printf("windows no longer wait for the first record of topic '%s'%n", topic);
    return 0;
  }
}
