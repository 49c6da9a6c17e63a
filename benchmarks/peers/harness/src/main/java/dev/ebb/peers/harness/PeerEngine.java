package dev.ebb.peers.harness;

import dev.ebb.benchmarks.cluster.CpuSet;
import dev.ebb.benchmarks.cluster.FreePorts;
import dev.ebb.peers.common.Settings;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ExecutionException;

/** Kafka brokers, and the processes of the module that the setting {@code engine} names. */
final class PeerEngine implements Engine {
  private static final Duration CATCH_UP_TIMEOUT = Duration.ofMinutes(10);

  private final Settings settings;
  private final Path settingsFile;
  private final Processes brokerProcesses;
  private final Processes engineProcesses;
  private final KafkaBrokers brokers;
  private final List<Processes.Child> workers = new ArrayList<>();

  PeerEngine(Settings settings, CpuSet cpus, Path logDirectory) throws IOException {
    this.settings = settings;
    this.settingsFile = logDirectory.resolve("settings.properties");
    this.brokerProcesses = new Processes(cpus, logDirectory);
    this.engineProcesses = new Processes(cpus, logDirectory);
    this.brokers = new KafkaBrokers(settings);
  }

  @Override
  public String start() throws IOException, InterruptedException, ExecutionException {
    brokers.start(brokerProcesses);
    int port = FreePorts.findRange(settings.getInt("max-workers") + 1);
    settings
        .withOverrides(Map.of("bootstrap", brokers.getBootstrap(), "port", Integer.toString(port)))
        .writeFile(settingsFile);
    if (settings.isEnabled("has-coordinator")) {
      startProcess("Coordinator", "coordinator-jvm-options", 0);
    }
    startWorkers(settings.getInt("workers"));
    return brokers.getBootstrap();
  }

  @Override
  public void awaitCatchUp() throws IOException, InterruptedException, ExecutionException {
    Instant deadline = Instant.now().plus(CATCH_UP_TIMEOUT);
    while (brokers.fetchConsumerLag() > 0) {
      throwIfFailed();
      if (Instant.now().isAfter(deadline)) {
        throw new IOException(
            "the preload was not processed within " + CATCH_UP_TIMEOUT.toSeconds() + " s");
      }
      Thread.sleep(500);
    }
    // Spare workers start after the job has been placed, so that they get none of it.
    startWorkers(settings.getInt("spare-workers"));
  }

  @Override
  public void addWorkers() throws IOException {
    startWorkers(settings.getInt("max-workers") - settings.getInt("workers"));
  }

  @Override
  public void killWorker() {
    engineProcesses.killProcess(workers.get(settings.getInt("workers") - 1));
  }

  @Override
  public boolean isBroker(ProcessHandle process) {
    return brokerProcesses.containsProcess(process);
  }

  @Override
  public void throwIfFailed() throws IOException {
    brokerProcesses.throwIfAnyFailed();
    engineProcesses.throwIfAnyFailed();
  }

  @Override
  public void close() {
    brokers.close();
    engineProcesses.close();
    brokerProcesses.close();
  }

  private void startWorkers(int count) throws IOException {
    for (int i = 0; i < count; i++) {
      workers.add(startProcess("Worker", "jvm-options", workers.size()));
    }
  }

  private Processes.Child startProcess(String className, String jvmOptionsName, int index)
      throws IOException {
    var jvmOptions = new ArrayList<>(settings.getWords(jvmOptionsName));
    jvmOptions.add("-Djava.io.tmpdir=" + settings.getString("directory"));
    return engineProcesses.startProcess(
        className.toLowerCase(Locale.ROOT) + "-" + index,
        Installation.createJavaCommand(
            settings.getString("engine"),
            className,
            jvmOptions,
            settingsFile.toString(),
            Integer.toString(index)));
  }
}
