package dev.ebb.cli.deadletter;

import dev.ebb.admin.topics.SourceRoute;
import dev.ebb.api.Message;
import dev.ebb.cli.client.RetryingClient;
import dev.ebb.cli.client.UrlOption;
import dev.ebb.cluster.system.ConfigurationException;
import dev.ebb.gateway.batch.BatchEncoder;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicLong;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code ebb dead-letters replay}. */
@Command(
    name = "replay",
    description = "Give dead letters back to their stages. Each is replayed at most once.")
final class ReplayCommand implements Callable<Integer> {
  private static final int BATCH_BYTES = 128 << 10;

  @Option(names = "--all", description = "Replay the dead letters of all stages.")
  private boolean isAll;

  @Mixin private DeadLetterFilter filter = new DeadLetterFilter();
  @Mixin private UrlOption urlOption = new UrlOption();

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (filter.isEmpty() && !isAll) {
      throw new ConfigurationException("choose dead letters by --id, --stage, --error or --all");
    }
    try (var client = new RetryingClient(urlOption.createClient())) {
      // All are read first, or one that fails again would be replayed without end.
      var remaining = new ArrayDeque<DeadLetter>();
      var excludedCount = new AtomicLong();
      filter.readDeadLetters(
          client,
          chosen ->
              chosen
                  .createReplay()
                  .ifPresentOrElse(remaining::add, excludedCount::incrementAndGet));
      int replayableCount = remaining.size();
      while (!remaining.isEmpty()) {
        int partition = remaining.element().partition();
        client.post(
            "/replays?partition=" + partition,
            SourceRoute.CONTENT_TYPE,
            SourceRoute.BATCH_CODEC.toByteArray(takeBatch(remaining)));
      }
      System.out.printf(
          "%d dead letters are replayed, now or earlier; %d cannot be%n",
          replayableCount, excludedCount.get());
    }
    return 0;
  }

  /** Removes the next dead letters of one partition. One over {@link #BATCH_BYTES} goes alone. */
  static List<Message> takeBatch(Queue<DeadLetter> remaining) {
    int partition = remaining.element().partition();
    var batch = new ArrayList<Message>();
    long sizeBytes = 0;
    while (!remaining.isEmpty() && remaining.element().partition() == partition) {
      sizeBytes += BatchEncoder.estimateSize(remaining.element().message());
      if (sizeBytes > BATCH_BYTES && !batch.isEmpty()) {
        break;
      }
      batch.add(remaining.remove().message());
    }
    return batch;
  }
}
