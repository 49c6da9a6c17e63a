package dev.ebb.cli.deadletter;

import dev.ebb.admin.topics.DeadLetter;
import dev.ebb.cli.client.RetryingClient;
import dev.ebb.cli.client.UrlOption;
import dev.ebb.cluster.system.ConfigurationException;
import dev.ebb.runtime.redrive.DeadLetterState;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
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
      Predicate<DeadLetter> isReplayable = deadLetters.fetchReplayFilter();
      deadLetters.forEachBatch(
          filter::isChosen,
          batch -> {
            List<DeadLetter> pending = batch.listDeadLetters(DeadLetterState.PENDING);
            List<DeadLetter> replayable = pending.stream().filter(isReplayable).toList();
            long count = deadLetters.replayDeadLetters(batch.partition(), replayable, stateChoice);
            replayedCount.addAndGet(count + batch.listDeadLetters(DeadLetterState.REPLAYED).size());
            excludedCount.addAndGet(pending.size() - replayable.size());
          });
      System.out.printf(
          "%d dead letters are replayed, now or earlier; %d cannot be%n",
          replayedCount.get(), excludedCount.get());
      deadLetters.requireAllPartitions();
    }
    return 0;
  }
}
