package dev.ebb.cli.connect;

import dev.ebb.cli.client.UrlOption;
import dev.ebb.cluster.catalog.ConnectorChange;
import dev.ebb.cluster.system.ConfigurationException;
import dev.ebb.coordinator.ConnectorStatus;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that change an existing connector. */
final class ChangeCommands {
  private ChangeCommands() {}

  /** Submits a change, and waits while the connector is in a transitional state. */
  static final class Target {
    @Parameters(
        index = "0",
        paramLabel = "NAME",
        description = "The connector, as 'ebb connect list' shows it.")
    private String name = "";

    @Mixin private UrlOption urlOption = new UrlOption();

    int applyChange(ConnectorChange change, String transitionalState)
        throws IOException, InterruptedException {
      try (var client = new ConnectorClient(urlOption::createClient)) {
        client.changeConnector(name, change);
        ConnectorStatus status =
            client.waitWhileInState(name, transitionalState, ConnectorClient.RETRY_TIMEOUT);
        if (status != null && status.hasFailed()) {
          throw new IOException(status.error());
        }
        System.out.printf(
            "connector %s is %s%n", name, status == null ? "removed" : status.state());
      }
      return 0;
    }
  }

  @Command(
      name = "stop",
      description = "Stop a connector, and delete its credentials. Its command resumes it.")
  static final class Stop implements Callable<Integer> {
    @Mixin private Target target = new Target();

    @Override
    public Integer call() throws IOException, InterruptedException {
      return target.applyChange(new ConnectorChange.Stop(), "stopping");
    }
  }

  @Command(
      name = "remove",
      description =
          "Remove a stopped connector from the list. A sink then no longer holds back retention.")
  static final class Remove implements Callable<Integer> {
    @Mixin private Target target = new Target();

    @Override
    public Integer call() throws IOException, InterruptedException {
      return target.applyChange(new ConnectorChange.Remove(), "stopping");
    }
  }

  @Command(
      name = "rewind",
      description =
          "Move a source back to a time. The pipeline processes the records from there again.")
  static final class Rewind implements Callable<Integer> {
    @Option(
        names = "--to",
        required = true,
        paramLabel = "TIME",
        description = "A time, as 2026-03-31T06:00:00Z, or 'oldest'.")
    private String time = "";

    @Option(
        names = "--allow-duplicates",
        description =
            "Rewind although open windows then count records twice, and closed ones reject them as"
                + " late.")
    private boolean allowsDuplicates;

    @Mixin private Target target = new Target();

    @Override
    public Integer call() throws IOException, InterruptedException {
      long timeMs;
      try {
        timeMs =
            time.equalsIgnoreCase("oldest")
                ? 0
                : KafkaSourceCommand.toTimeMs(OffsetDateTime.parse(time));
      } catch (DateTimeParseException e) {
        throw new ConfigurationException(
            "--to must be 'oldest' or a time such as 2026-03-31T06:00:00Z, but is '" + time + "'",
            e);
      }
      if (timeMs > System.currentTimeMillis()) {
        throw new ConfigurationException(
            "--to must not be in the future, but is %s at %s"
                .formatted(time, Instant.now().truncatedTo(ChronoUnit.SECONDS)));
      }
      return target.applyChange(
          new ConnectorChange.Rewind(new SecureRandom().nextLong(), timeMs, allowsDuplicates),
          "starting");
    }
  }

  @Command(name = "skip", description = "Make a running sink skip records that its target rejects.")
  static final class Skip implements Callable<Integer> {
    @Mixin private Target target = new Target();

    @Parameters(
        index = "1..*",
        arity = "1..*",
        paramLabel = "ID",
        description = "A record, as 3:17.")
    private List<String> recordIds = new ArrayList<>();

    @Override
    public Integer call() throws IOException, InterruptedException {
      SinkOptions.checkRecordIds(recordIds);
      return target.applyChange(
          new ConnectorChange.Skip(new SecureRandom().nextLong(), recordIds), "starting");
    }
  }
}
