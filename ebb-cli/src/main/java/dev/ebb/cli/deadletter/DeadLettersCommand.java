package dev.ebb.cli.deadletter;

import dev.ebb.admin.http.Json;
import dev.ebb.admin.topics.DeadLetter;
import dev.ebb.cli.client.RetryingClient;
import dev.ebb.cli.client.UrlOption;
import dev.ebb.runtime.redrive.DeadLetterState;
import java.io.IOException;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code ebb dead-letters}. */
@Command(
    name = "dead-letters",
    description = "Show failed records as JSON, or replay or discard them.",
    subcommands = {ReplayCommand.class, DiscardCommand.class})
public final class DeadLettersCommand implements Callable<Integer> {
  @Option(names = "--pending", description = "Only those that are neither replayed nor discarded.")
  private boolean showsOnlyPending;

  @Mixin private DeadLetterFilter filter = new DeadLetterFilter();
  @Mixin private UrlOption urlOption = new UrlOption();

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (var client = new RetryingClient(urlOption.createClient())) {
      var deadLetters = new DeadLetterClient(client);
      Predicate<DeadLetter> isReplayable = deadLetters.fetchReplayFilter();
      deadLetters.forEachBatch(
          filter::isChosen,
          batch ->
              batch
                  .states()
                  .forEach(
                      (deadLetter, state) ->
                          printDeadLetter(deadLetter, state, isReplayable.test(deadLetter))));
    }
    return 0;
  }

  private void printDeadLetter(DeadLetter deadLetter, DeadLetterState state, boolean isReplayable) {
    if (!showsOnlyPending || state == DeadLetterState.PENDING) {
      System.out.println(
          Json.MAPPER
              .writerWithDefaultPrettyPrinter()
              .writeValueAsString(deadLetter.createView(state, isReplayable)));
    }
  }
}
