package dev.ebb.faults;

import dev.ebb.faults.client.Endpoint;
import dev.ebb.faults.client.Polling;
import dev.ebb.faults.client.Workload;
import dev.ebb.faults.cluster.Cluster;
import dev.ebb.faults.cluster.ClusterSize;
import dev.ebb.faults.cluster.NodeProcess;
import dev.ebb.faults.history.History;
import dev.ebb.faults.nemesis.FaultKind;
import dev.ebb.faults.nemesis.Nemesis;
import dev.ebb.faults.operator.Operator;
import dev.ebb.faults.operator.Restorer;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeoutException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "campaign",
    description = "Start a cluster, inject faults under load, and check the history.")
@SuppressWarnings("NullAway.Init") // picocli sets the required options.
final class CampaignCommand implements Callable<Integer> {
  @Mixin private WorkloadOptions options = new WorkloadOptions();

  @Option(
      names = "--data",
      paramLabel = "DIR",
      required = true,
      description = "A new directory for the nodes' files and logs, and the history.")
  private Path directory;

  @Option(names = "--faults", paramLabel = "N", description = "How many random faults to inject.")
  private int faultCount = 100;

  @Option(
      names = "--kinds",
      paramLabel = "KIND",
      split = ",",
      description = "The faults to choose from.")
  private Set<FaultKind> kinds = EnumSet.allOf(FaultKind.class);

  @Option(names = "--deploys", description = "Deploy versions with other schemas among the faults.")
  private boolean hasDeploys;

  @Option(
      names = "--backups",
      description = "Take backups among the faults, and restore and check each at the end.")
  private boolean hasBackups;

  @Option(
      names = "--failing-records",
      description = "Make some records slow, endless, or exhaust the stack or the heap.")
  private boolean hasFailingRecords;

  @Option(
      names = "--filler-records",
      description = "Send large records that later chains discard, so that those log effects.")
  private boolean hasFillerRecords;

  @Option(names = "--min-workers", paramLabel = "N", description = "The fewest workers.")
  private int minWorkerCount = 3;

  @Option(
      names = "--max-workers",
      paramLabel = "N",
      description = "The most workers. Over 36 use relays.")
  private int maxWorkerCount = 5;

  @Option(
      names = "--dedicated-coordinators",
      description = "Run no worker on the coordinators' nodes.")
  private boolean hasDedicatedCoordinators;

  @Option(
      names = "--ingress-chain",
      description = "Give the input topic half as many partitions as the pipeline has shards.")
  private boolean hasIngressChain;

  @Option(
      names = "--scaling-cycles",
      paramLabel = "N",
      description = "First check latency at steady load, and through N cycles of scaling.")
  private int scalingCycleCount;

  @Option(
      names = "--coordinator-outage",
      description = "First check latency for a minute without coordinators, which are dedicated.")
  private boolean hasCoordinatorOutage;

  @Option(
      names = "--store-outage",
      description = "First check latency for a minute without the object store.")
  private boolean hasStoreOutage;

  @Option(
      names = "--slow-consumers",
      description = "First check latency for a minute without consumers, and one beside slow ones.")
  private boolean hasSlowConsumers;

  @Option(
      names = "--single-faults",
      description = "First check the delay of each kind of fault that a healthy cluster survives.")
  private boolean hasSingleFaults;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (Files.exists(directory)) {
      throw new IllegalArgumentException("--data " + directory + " already exists");
    }
    if (hasFailingRecords && hasBackups) {
      throw new IllegalArgumentException("--failing-records excludes --backups");
    }
    var cluster =
        new Cluster(
            Path.of(System.getProperty("ebb.home", ".")),
            Files.createDirectories(directory).toAbsolutePath(),
            new ClusterSize(
                minWorkerCount,
                maxWorkerCount,
                hasDedicatedCoordinators || hasCoordinatorOutage,
                hasIngressChain),
            hasFailingRecords,
            hasFillerRecords);
    Path historyFile = directory.resolve("history.jsonl");
    try (var history = new History(historyFile)) {
      cluster.startNodes();
      if (!Polling.waitUntil(
          options.getRecoveryTimeout(),
          () -> cluster.getAdmin().fetchStatus().filter(cluster::isHealthy).isPresent())) {
        throw new IllegalStateException("the cluster did not start; its logs are in " + directory);
      }
      runScenarios(cluster, history);
    } finally {
      cluster.getNodes().forEach(NodeProcess::killProcess);
    }
    return CheckCommand.printReport(historyFile);
  }

  private void runScenarios(Cluster cluster, History history)
      throws IOException, InterruptedException {
    Duration timeout = options.getRecoveryTimeout();
    var workload =
        new Workload(
            new Endpoint(
                cluster.getBootstrapServers(),
                cluster.getNodes().stream().map(node -> URI.create(node.getAdminUrl())).toList(),
                cluster.getAdminCredentials()),
            options.eventsPerSecond,
            options.seed,
            history);
    var nemesis = new Nemesis(cluster, workload, history, options.seed, timeout);
    var operator = new Operator(cluster, history, options.seed);
    // Records can fail until the last one is processed, so this operator outlasts the other.
    var skippingOperator = new Operator(cluster, history, options.seed);
    if (hasFailingRecords) {
      skippingOperator.startSkippingRecords();
    }
    try {
      if (scalingCycleCount > 0) {
        nemesis.scaleWithoutFaults(scalingCycleCount);
      }
      if (hasCoordinatorOutage) {
        nemesis.stopCoordinators();
      }
      if (hasStoreOutage) {
        nemesis.stopStore();
      }
      if (hasSlowConsumers) {
        nemesis.slowDownConsumers();
      }
      if (hasSingleFaults) {
        nemesis.injectSingleFaults(kinds);
      }
      if (hasDeploys) {
        operator.startDeploys();
      }
      if (hasBackups) {
        operator.startBackups();
      }
      nemesis.injectFaults(faultCount, kinds);
    } catch (TimeoutException failure) {
      history.appendError(String.valueOf(failure.getMessage()));
      cluster.startNodes();
    }
    List<Operator.Backup> backups = operator.stopOperations();
    cluster.getAdmin().fetchStatus().ifPresent(status -> System.out.println(status.migrations()));
    workload.finishRun(timeout);
    skippingOperator.stopOperations();
    nemesis.restartCrashedNodes();
    cluster.getNodes().forEach(NodeProcess::killProcess);
    new Restorer(cluster, history, timeout).restoreBackups(backups);
  }
}
