package dev.ebb.cli.connect;

import dev.ebb.cli.client.AdminClient;
import dev.ebb.cli.client.UrlOption;
import dev.ebb.coordinator.ConnectorStatus;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code ebb connect list}. */
@Command(name = "list", description = "Show the connectors, with their lag and errors.")
final class ListConnectorsCommand implements Callable<Integer> {
  private static final String ROW = "%-40s %-12s %-11s %-8s %12s %10s%n";

  @Mixin private UrlOption urlOption = new UrlOption();

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (AdminClient client = urlOption.createClient()) {
      List<ConnectorStatus> connectors = client.getStatus().connectors();
      System.out.printf(ROW, "NAME", "TYPE", "STATE", "DETACHED", "LAG RECORDS", "SKIPPED");
      for (ConnectorStatus connector : connectors) {
        System.out.printf(
            ROW,
            connector.name(),
            connector.type(),
            connector.state(),
            connector.isDetached() ? "yes" : "no",
            connector.hasLag() ? "%,d".formatted(connector.lagRecords()) : "-",
            "%,d".formatted(connector.skippedRecords()));
        if (connector.error() != null) {
          System.out.println("  " + connector.error());
        }
      }
    }
    return 0;
  }
}
