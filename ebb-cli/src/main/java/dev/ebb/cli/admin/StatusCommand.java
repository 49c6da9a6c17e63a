package dev.ebb.cli.admin;

import dev.ebb.admin.http.Json;
import dev.ebb.admin.topics.DeadLetterExamples;
import dev.ebb.cli.client.AdminClient;
import dev.ebb.cli.client.UrlOption;
import dev.ebb.coordinator.ClusterStatus;
import dev.ebb.coordinator.ConnectorStatus;
import dev.ebb.coordinator.diagnosis.Diagnosis;
import dev.ebb.coordinator.latency.LateWindow;
import java.io.IOException;
import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code ebb status}. */
@Command(name = "status", description = "Show the workers, the tasks, and what they wait for.")
public final class StatusCommand implements Callable<Integer> {
  private static final String NODE_ROW = "%-6s %-9s %-19s %5s %5s %8s  %s%n";

  @Option(names = "--json", description = "Print every field, as JSON.")
  private boolean isJson;

  @Mixin private UrlOption urlOption = new UrlOption();

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (AdminClient client = urlOption.createClient()) {
      ClusterStatus status = client.getStatus();
      if (isJson) {
        System.out.println(Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(status));
      } else {
        printSummary(status);
        System.out.print(
            DiagnosisFormatter.formatCauses(status.diagnosis(), fetchExamples(client, status)));
        printNodes(status.nodes());
        status.lateWindows().forEach(StatusCommand::printLateWindow);
        status.waits().forEach(wait -> System.out.println("waiting: " + wait));
      }
    }
    return 0;
  }

  /** Returns the pipeline's version, and how far a deploy has come. */
  static String describeProgress(ClusterStatus status) {
    ClusterStatus.Pipeline pipeline = status.pipeline();
    int taskCount = status.tasks().total();
    return "version "
        + pipeline.version()
        + (pipeline.outdatedTasks() == 0
            ? ""
            : " on %d of %d tasks".formatted(taskCount - pipeline.outdatedTasks(), taskCount))
        + (pipeline.isLoading() ? "; the workers are loading the next version" : "")
        + (pipeline.failure() == null ? "" : "; " + pipeline.failure());
  }

  private static void printSummary(ClusterStatus status) {
    ClusterStatus.Tasks tasks = status.tasks();
    ClusterStatus.Migrations migrations = status.migrations();
    System.out.printf("pipeline    %s, %s%n", status.pipeline().name(), describeProgress(status));
    System.out.printf(
        "release     %s%n", FeatureLevelCommand.describeLevels(status.featureLevel()));
    System.out.printf(
        "workers     %d%s, %,.0f worker-seconds so far%n",
        status.workers(),
        status.fixedWorkerCount() == null ? "" : " (fixed at " + status.fixedWorkerCount() + ")",
        status.workerSeconds());
    long ageMs = status.diagnosis().offeredRateAgeMs();
    System.out.printf(
        "input       %s admitted, about %,.0f offered%s, %,d throttled batches%n",
        formatTotal(status, Math.round(status.diagnosis().admittedRate()), "records/s"),
        status.diagnosis().offeredRate(),
        ageMs > 0 ? " %,d s ago".formatted(ageMs / 1000) : "",
        status.throttledBatches());
    System.out.printf("latency     %s%n", describeDelay(status.diagnosis()));
    System.out.printf(
        "tasks       %d running, %d migrating, %d recovering, %d unassigned, %d stopped%n",
        tasks.running(),
        tasks.migrating(),
        tasks.recovering(),
        tasks.unassigned(),
        tasks.stopped());
    System.out.printf("standbys    %d of %d tasks%n", tasks.withStandby(), tasks.total());
    System.out.printf("state       %s%n", formatTotal(status, status.stateBytes() >> 20, "MiB"));
    printTraffic(status.traffic().values());
    status
        .sources()
        .forEach(
            source ->
                System.out.printf(
                    "source      %s into %s: %s, %,d records behind%n",
                    source.name(), source.topic(), source.state(), source.lagRecords()));
    for (ConnectorStatus connector : status.connectors()) {
      System.out.printf(
          "connector   %s: %s%s%s%n",
          connector.name(),
          connector.state(),
          connector.hasLag() ? ", %,d records behind".formatted(connector.lagRecords()) : "",
          connector.skippedRecords() == 0
              ? ""
              : ", %,d records skipped".formatted(connector.skippedRecords()));
    }
    status
        .outputs()
        .forEach(
            (topic, output) ->
                System.out.printf(
                    "output      %s: %,.0f records/s, %s%n",
                    topic, output.rate(), formatTotal(status, output.records(), "in all")));
    System.out.printf(
        "errors      %s%n",
        formatTotal(status, status.deadLetters(), "records written to dead-letters"));
    System.out.printf(
        "migrations  %d completed, longest pause %d ms%n",
        migrations.completed(), migrations.maxPauseMs());
    if (status.plan() != null) {
      System.out.printf(
          "plan        %d workers: %s%n", status.plan().workerCount(), status.plan().reason());
    }
  }

  private static String describeDelay(Diagnosis diagnosis) {
    Diagnosis.WaitingRecord oldest = diagnosis.oldestRecord();
    if (diagnosis.delayMs() == null) {
      return "no recent outputs";
    }
    return oldest == null
        ? "p99 " + diagnosis.delayMs() + " ms"
        : "%,d ms; a record has waited for %,d ms %s"
            .formatted(diagnosis.delayMs(), oldest.ageMs(), oldest.location());
  }

  /** The status must not depend on the right to consume, or on the topic's tasks. */
  private static DeadLetterExamples.Page fetchExamples(AdminClient client, ClusterStatus status)
      throws InterruptedException {
    var unknown = new DeadLetterExamples.Page(List.of(), /* atEnd= */ false);
    if (status.diagnosis().deadLetterGroups().isEmpty() || !status.isReady()) {
      return unknown;
    }
    try {
      return Json.MAPPER.treeToValue(
          client.getJson(DeadLetterExamples.PATH), DeadLetterExamples.Page.class);
    } catch (IOException failure) {
      System.out.println("  no examples: " + failure.getMessage());
      return unknown;
    }
  }

  private static void printTraffic(Collection<ClusterStatus.Traffic> traffic) {
    System.out.printf(
        "network     %,.1f MiB/s between nodes, %,.1f of them between zones%n",
        traffic.stream().mapToDouble(ClusterStatus.Traffic::rate).sum() / (1 << 20),
        traffic.stream().mapToDouble(ClusterStatus.Traffic::crossZoneRate).sum() / (1 << 20));
  }

  /** Formats a sum over the tasks, some of which may not have reported. */
  private static String formatTotal(ClusterStatus status, long total, String unit) {
    String text = "%,d %s".formatted(total, unit);
    if (status.tasks().hasCompleteTotals()) {
      return text;
    }
    return total == 0 ? "no data" : "at least " + text;
  }

  private static void printLateWindow(LateWindow window) {
    System.out.printf(
        "late until %s, %s%n",
        Instant.ofEpochMilli(window.endTimeMs()), window.describeDiagnosis());
  }

  private static void printNodes(List<ClusterStatus.Node> nodes) {
    System.out.println();
    System.out.printf(NODE_ROW, "NODE", "STATE", "ROLES", "TASKS", "LOAD", "PID", "ADDRESS");
    for (ClusterStatus.Node node : nodes) {
      System.out.printf(
          NODE_ROW,
          node.id() + (node.isLeader() ? "*" : ""),
          node.state(),
          String.join(",", node.roles()),
          node.tasks(),
          node.load() == 0 ? "-" : Math.round(100 * node.load()) + "%",
          node.pid(),
          node.address());
    }
  }
}
