package dev.ebb.cli.connect;

import dev.ebb.cli.client.AdminClient;
import dev.ebb.cli.client.UrlOption;
import dev.ebb.coordinator.ClusterStatus;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code ebb sources}. */
@Command(
    name = "sources",
    description = "Show the Kafka topics that connectors copy, or stop waiting for an input.",
    subcommands = {RetireSourceCommand.class, IdleInputCommand.class})
public final class SourcesCommand implements Callable<Integer> {
  private static final String ROW = "%-20s %-20s %-8s %10s %12s %10s%n";

  @Mixin private UrlOption urlOption = new UrlOption();

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (AdminClient client = urlOption.createClient()) {
      List<ClusterStatus.Source> sources = client.getStatus().sources();
      System.out.printf(ROW, "TOPIC", "SOURCE", "STATE", "PARTITIONS", "LAG RECORDS", "LAG");
      for (ClusterStatus.Source source : sources) {
        System.out.printf(
            ROW,
            source.topic(),
            source.name(),
            source.state(),
            source.partitions(),
            "%,d".formatted(source.lagRecords()),
            source.lagMs() == null ? "unknown" : "%,d s".formatted(source.lagMs() / 1000));
      }
    }
    return 0;
  }
}
