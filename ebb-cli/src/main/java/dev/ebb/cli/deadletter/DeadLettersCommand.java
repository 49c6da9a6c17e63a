package dev.ebb.cli.deadletter;

import dev.ebb.admin.http.Json;
import dev.ebb.cli.client.RetryingClient;
import dev.ebb.cli.client.UrlOption;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code ebb dead-letters}. */
@Command(
    name = "dead-letters",
    description = "Show failed records as JSON, with their stack traces, or replay them.",
    subcommands = ReplayCommand.class)
public final class DeadLettersCommand implements Callable<Integer> {
  @Mixin private DeadLetterFilter filter = new DeadLetterFilter();
  @Mixin private UrlOption urlOption = new UrlOption();

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (var client = new RetryingClient(urlOption.createClient())) {
      filter.readDeadLetters(
          client,
          deadLetter ->
              System.out.println(
                  Json.MAPPER
                      .writerWithDefaultPrettyPrinter()
                      .writeValueAsString(deadLetter.createView())));
    }
    return 0;
  }
}
