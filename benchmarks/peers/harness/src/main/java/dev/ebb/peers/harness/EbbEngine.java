package dev.ebb.peers.harness;

import dev.ebb.benchmarks.cluster.CpuSet;
import dev.ebb.benchmarks.cluster.FreePorts;
import dev.ebb.peers.common.Settings;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** An {@code ebb local} cluster. */
final class EbbEngine implements Engine {
  private static final Duration START_TIMEOUT = Duration.ofMinutes(5);

  private final Settings settings;
  private final Processes processes;
  private final Processes clients;
  private final int port = FreePorts.findRange(2);
  private Processes.@Nullable Child supervisor;

  EbbEngine(Settings settings, CpuSet cpus, Path logDirectory, Processes clients)
      throws IOException {
    this.settings = settings;
    this.processes = new Processes(cpus, logDirectory);
    this.clients = clients;
  }

  @Override
  public String start() throws IOException, InterruptedException {
    supervisor = processes.startProcess("supervisor", createCommand());
    Instant deadline = Instant.now().plus(START_TIMEOUT);
    while (Files.readAllLines(supervisor.logFile(), StandardCharsets.ISO_8859_1).stream()
        .noneMatch(line -> line.startsWith("ready"))) {
      throwIfFailed();
      if (Instant.now().isAfter(deadline)) {
        throw new IOException(
            "'ebb local' was not ready within " + START_TIMEOUT.toSeconds() + " s");
      }
      Thread.sleep(100);
    }
    setWorkerCount(settings.getString("workers"));
    return "127.0.0.1:" + port;
  }

  /** Ebb's ingress delays a producer that is ahead of the tasks, so there is no backlog. */
  @Override
  public void awaitCatchUp() {}

  @Override
  public void addWorkers() throws IOException, InterruptedException {
    setWorkerCount(settings.getString("max-workers"));
  }

  /** Kills the node that started last. With more than three workers, it is not a coordinator. */
  @Override
  public void killWorker() throws IOException {
    Objects.requireNonNull(supervisor)
        .process()
        .children()
        .max(Comparator.comparing(node -> node.info().startInstant().orElse(Instant.MIN)))
        .orElseThrow(() -> new IOException("found no worker to kill"))
        .destroyForcibly();
  }

  @Override
  public boolean isBroker(ProcessHandle process) {
    return false;
  }

  @Override
  public void throwIfFailed() throws IOException {
    processes.throwIfAnyFailed();
  }

  @Override
  public void close() {
    processes.close();
  }

  private List<String> createCommand() {
    var command = new ArrayList<>(List.of(Installation.getLauncher().toString(), "local"));
    command.addAll(
        List.of(
            "--pipeline=" + settings.getString("pipeline"),
            "--jar=" + Installation.resolvePath(settings.getString("jar")),
            "--data=" + settings.getString("directory") + "/data",
            "--port=" + port,
            "--http-port=" + (port + 1),
            "--cpus=" + processes.getCpus(),
            "--min-workers=" + settings.getString("workers"),
            "--max-workers=" + settings.getString("max-workers")));
    settings
        .getSection("parameter.")
        .values()
        .forEach((name, value) -> command.add("--param=" + name + "=" + value));
    command.addAll(settings.getWords("arguments"));
    return command;
  }

  private void setWorkerCount(String count) throws IOException, InterruptedException {
    String url = "http://127.0.0.1:" + (port + 1);
    clients
        .startProcess(
            "scale", List.of(Installation.getLauncher().toString(), "scale", count, "--url", url))
        .awaitOutput();
  }
}
