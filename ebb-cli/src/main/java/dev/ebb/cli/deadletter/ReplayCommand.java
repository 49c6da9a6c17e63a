package dev.ebb.cli.deadletter;

import dev.ebb.cli.client.RetryingClient;
import dev.ebb.cli.client.UrlOption;
import dev.ebb.cluster.system.ConfigurationException;
import dev.ebb.runtime.operator.DeadLetterState;
import java.io.IOException;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code ebb dead-letters replay}. */
@Command(
    name = "replay",
    description = "Give dead letters back to their stages. Each is replayed at most once.")
final class ReplayCommand implements Callable<Integer> {

  @Option(names = "--all", description = "Replay the dead letters of all stages.")
  private boolean isAll;

  @Option(
      names = "--keep-state",
      paramLabel = "N",
      description =
          "For a key with several states of earlier releases, continue with the one that its dead"
              + " letters number N, and delete the conflicting values.")
  private @Nullable Integer stateChoice;

  @Mixin private DeadLetterFilter filter = new DeadLetterFilter();
  @Mixin private UrlOption urlOption = new UrlOption();

  @Override
  public Integer call() throws IOException, InterruptedException {
    filter.requireChoice(isAll);
    if (stateChoice != null && stateChoice < 0) {
      throw new ConfigurationException("--keep-state must not be negative, but is " + stateChoice);
    }
    var replayedCount = new AtomicLong();
    var excludedCount = new AtomicLong();
    try (var client = new RetryingClient(urlOption.createClient())) {
      var deadLetters = new DeadLetterClient(client);
      deadLetters.forEachBatch(
          filter::isChosen,
          batch -> {
            long count = deadLetters.replayPending(batch, stateChoice);
            replayedCount.addAndGet(count + batch.listDeadLetters(DeadLetterState.REPLAYED).size());
            excludedCount.addAndGet(batch.listDeadLetters(DeadLetterState.PENDING).size() - count);
          });
    }
    System.out.printf(
        "%d dead letters are replayed, now or earlier; %d cannot be%n",
        replayedCount.get(), excludedCount.get());
    return 0;
  }
}
