package dev.ebb.faults.operator;

import dev.ebb.faults.client.Polling;
import dev.ebb.faults.cluster.Cluster;
import dev.ebb.faults.cluster.NodeProcess;
import dev.ebb.faults.history.Entry;
import dev.ebb.faults.history.History;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/**
 * Repeats {@code ebb deploy}, {@code ebb backup} and {@code ebb skip}, each on its own thread,
 * whatever fails meanwhile. A command may fail, as its node may be down. One that succeeds makes a
 * promise.
 */
public final class Operator {
  private static final Duration MAX_DEPLOY_INTERVAL = Duration.ofSeconds(20);
  private static final Duration MAX_BACKUP_INTERVAL = Duration.ofSeconds(60);

  /** A complete backup, whose command began at {@code startMs}. */
  public record Backup(Path directory, long startMs) {}

  @FunctionalInterface
  private interface Operation {
    void run(int number, NodeProcess node);
  }

  private final Cluster cluster;
  private final History history;
  private final SplittableRandom random;
  private final List<Thread> threads = new ArrayList<>();
  private final List<Backup> backups = new ArrayList<>();
  private volatile boolean isStopped;

  public Operator(Cluster cluster, History history, long seed) {
    this.cluster = cluster;
    this.history = history;
    random = new SplittableRandom(seed);
  }

  public void startDeploys() {
    startThread(MAX_DEPLOY_INTERVAL, this::deployRevision);
  }

  /** Also restarts the nodes that such records have ended. */
  public void startSkippingRecords() {
    startThread(Duration.ofSeconds(2), (_, node) -> skipRecords(node));
  }

  public void startBackups() {
    startThread(MAX_BACKUP_INTERVAL, this::createBackup);
  }

  /** Waits for the running commands, and returns the complete backups. */
  public List<Backup> stopOperations() throws InterruptedException {
    isStopped = true;
    for (Thread thread : threads) {
      thread.join();
    }
    return backups;
  }

  private void startThread(Duration maxInterval, Operation operation) {
    RandomGenerator threadRandom = random.split();
    List<NodeProcess> nodes = cluster.getNodes();
    threads.add(
        history.startThread(
            () -> {
              int number = 1;
              while (!Polling.waitUntil(
                  Duration.ofMillis(threadRandom.nextLong(maxInterval.toMillis())),
                  () -> isStopped)) {
                operation.run(number++, nodes.get(threadRandom.nextInt(nodes.size())));
              }
            }));
  }

  private void deployRevision(int revision, NodeProcess node) {
    var options = new ArrayList<>(cluster.listPipelineOptions());
    options.add("--param=revision=" + revision);
    if (runCommand("deploy", node, options)) {
      history.append(new Entry.Deploy(System.currentTimeMillis(), revision));
    }
  }

  private void skipRecords(NodeProcess node) {
    cluster.getNodes().forEach(NodeProcess::restartAfterFatalCall);
    cluster.getAdmin().fetchStatus().stream()
        .flatMap(status -> status.waits().stream())
        .filter(wait -> wait.contains("'ebb skip'"))
        .forEach(wait -> runCommand("skip", node, List.of(wait.split(" ", 2)[0])));
  }

  private void createBackup(int number, NodeProcess node) {
    var backup =
        new Backup(cluster.getDirectory().resolve("backup-" + number), System.currentTimeMillis());
    List<String> options = List.of(backup.directory().toString(), "--store=" + cluster.getStore());
    if (runCommand("backup", node, options)) {
      backups.add(backup);
    }
  }

  /** Returns whether the command succeeded. */
  private boolean runCommand(String name, NodeProcess node, List<String> options) {
    var arguments = new ArrayList<>(options);
    arguments.add("--url=" + node.getAdminUrl());
    arguments.add("--credentials=" + cluster.getAdminCredentials());
    try {
      cluster.runEbb(name, arguments);
      history.appendFault(name, "through " + node);
      return true;
    } catch (UncheckedIOException failure) {
      history.appendFault("failed_" + name, String.valueOf(failure.getMessage()));
      return false;
    }
  }
}
