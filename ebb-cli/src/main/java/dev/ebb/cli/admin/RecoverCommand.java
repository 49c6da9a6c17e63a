package dev.ebb.cli.admin;

import dev.ebb.admin.http.Json;
import dev.ebb.cli.client.UrlOption;
import dev.ebb.coordinator.history.RecoveryReport;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code ebb recover}. */
@Command(
    name = "recover",
    description = "Rebuild lost coordinators' metadata from the object store and the logs.")
public final class RecoverCommand implements Callable<Integer> {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  @Option(
      names = "--accept-loss",
      description = "Go on although log entries are missing, or may be. They are lost for good.")
  private boolean acceptsLoss;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      description = "The longest wait. Default: 5m.")
  private Duration timeout = Duration.ofMinutes(5);

  @Mixin private UrlOption urlOption = new UrlOption();

  @Override
  public Integer call() throws IOException, InterruptedException {
    RecoveryReport report;
    try (var client = new OperatorClient(urlOption)) {
      report = waitForResult(client);
    }
    System.out.printf(
        "the snapshot is from %s; later changes to consumer groups, topic settings and the worker"
            + " count are missing%n",
        Instant.ofEpochMilli(report.snapshotTimeMs()));
    report.losses().forEach(System.out::println);
    if (report.state() == RecoveryReport.State.NEEDS_ACCEPTANCE) {
      throw new IOException(
          "no task runs yet; start the nodes that still have their disks, or repeat this with"
              + " --accept-loss");
    }
    System.out.println(
        report.losses().isEmpty()
            ? "recovered, with every acknowledged record"
            : "recovered, with the losses above");
    return 0;
  }

  private RecoveryReport waitForResult(OperatorClient client)
      throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    var printedWaits = new HashSet<String>();
    while (true) {
      RecoveryReport report =
          Json.MAPPER.treeToValue(
              client.postJson("/recover", Map.of("accept_loss", acceptsLoss)),
              RecoveryReport.class);
      report.waits().stream().filter(printedWaits::add).forEach(System.out::println);
      if (report.state() != RecoveryReport.State.RUNNING) {
        return report;
      }
      if (System.nanoTime() - deadlineNanos >= 0) {
        throw new IOException(
            "the recovery has not ended after --timeout: " + String.join("; ", report.waits()));
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }
}
