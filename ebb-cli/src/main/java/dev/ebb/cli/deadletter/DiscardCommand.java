package dev.ebb.cli.deadletter;

import dev.ebb.cli.client.RetryingClient;
import dev.ebb.cli.client.UrlOption;
import java.io.IOException;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicLong;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code ebb dead-letters discard}. */
@Command(
    name = "discard",
    description = "Give dead letters up. They can then not be replayed, and expire.")
final class DiscardCommand implements Callable<Integer> {
  @Option(names = "--all", description = "Discard the dead letters of all stages.")
  private boolean isAll;

  @Mixin private DeadLetterFilter filter = new DeadLetterFilter();
  @Mixin private UrlOption urlOption = new UrlOption();

  @Override
  public Integer call() throws IOException, InterruptedException {
    filter.requireChoice(isAll);
    var discardedCount = new AtomicLong();
    try (var client = new RetryingClient(urlOption.createClient())) {
      var deadLetters = new DeadLetterClient(client);
      deadLetters.forEachBatch(
          filter::isChosen, batch -> discardedCount.addAndGet(deadLetters.discardPending(batch)));
      System.out.printf("discarded %d dead letters%n", discardedCount.get());
      deadLetters.requireAllPartitions();
    }
    return 0;
  }
}
