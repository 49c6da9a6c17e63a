package dev.ebb.peers.harness;

import dev.ebb.benchmarks.cluster.CpuSet;
import dev.ebb.benchmarks.cluster.Fault;
import dev.ebb.benchmarks.cluster.FaultInjector;
import dev.ebb.benchmarks.cluster.LocalCluster;
import dev.ebb.peers.common.Settings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** An {@code ebb local} cluster. */
final class EbbEngine implements Engine {
  private final Settings settings;
  private final Processes clients;
  private final LocalCluster cluster;

  EbbEngine(Settings settings, CpuSet cpus, Processes clients) throws IOException {
    this.settings = settings;
    this.clients = clients;
    var arguments = new ArrayList<>(settings.getWords("arguments"));
    arguments.addAll(List.of("--min-workers", settings.getString("workers")));
    arguments.addAll(List.of("--max-workers", settings.getString("max-workers")));
    Path directory = Path.of(settings.getString("directory"));
    cluster =
        new LocalCluster(
            new LocalCluster.Config(Installation.getLauncher(), cpus, arguments, directory, false));
  }

  @Override
  public String start() throws IOException, InterruptedException {
    Files.copy(Path.of(settings.getString("fences")), cluster.getFencesFile());
    cluster.start();
    setWorkerCount(settings.getString("workers"));
    return cluster.getBootstrapAddress();
  }

  /** Ebb's ingress delays a producer that is ahead of the tasks, so there is no backlog. */
  @Override
  public void awaitCatchUp() {}

  @Override
  public void addWorkers() throws IOException, InterruptedException {
    setWorkerCount(settings.getString("max-workers"));
  }

  @Override
  public void killWorker() throws IOException, InterruptedException {
    var injector = new FaultInjector(cluster, List.of(Fault.parse("0:kill-worker")));
    if (injector.injectDueFault(0).isEmpty()) {
      throw new IOException("found no worker to kill");
    }
  }

  @Override
  public boolean isBroker(ProcessHandle process) {
    return false;
  }

  @Override
  public void throwIfFailed() throws IOException {
    cluster.throwIfExited();
  }

  @Override
  public void close() {
    cluster.close();
  }

  private void setWorkerCount(String count) throws IOException, InterruptedException {
    String url = cluster.getAdminUri().toString();
    clients
        .startProcess(
            "scale", List.of(Installation.getLauncher().toString(), "scale", count, "--url", url))
        .awaitOutput();
  }
}
