package dev.ebb.peers.harness;

import dev.ebb.benchmarks.cluster.CpuSet;
import dev.ebb.peers.common.Settings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.common.utils.Utils;

/** Runs of one setup, each on a new cluster. */
record Trial(String name, Settings settings, Event event, Environment environment) {
  /** What all setups of a comparison share. */
  record Environment(
      CpuSet engineCpus,
      CpuSet clientCpus,
      Path tempDirectory,
      Path logDirectory,
      long seed,
      int truckCount,
      int legCount) {}

  private static final int SEARCH_RUN_COUNT = 5;
  private static final double SEARCH_FACTOR = 1.5;
  private static final long CLIENT_START_MS = 4_000;
  private static final long EVENT_DELAY_MS = 10_000;
  private static final long SAMPLE_INTERVAL_MS = 100;

  /** Returns the fastest sustained run, or the slowest run if none was sustained. */
  Result findSustainedRate(int firstRate)
      throws IOException, InterruptedException, ExecutionException {
    Result sustained = null;
    Result overloaded = null;
    int rate = firstRate;
    for (int run = 0; run < SEARCH_RUN_COUNT; run++) {
      Result result = runAtRate(rate);
      if (result.report().isSustained()) {
        sustained = result;
        rate = overloaded == null ? (int) (rate * SEARCH_FACTOR) : (rate + overloaded.rate()) / 2;
      } else {
        overloaded = result;
        rate = sustained == null ? (int) (rate / SEARCH_FACTOR) : (rate + sustained.rate()) / 2;
      }
    }
    return sustained == null ? Objects.requireNonNull(overloaded) : sustained;
  }

  Result runAtRate(int rate) throws IOException, InterruptedException, ExecutionException {
    Path logDirectory =
        Files.createDirectories(environment.logDirectory().toAbsolutePath().resolve(name));
    Path directory =
        Files.createTempDirectory(environment.tempDirectory().toAbsolutePath(), "ebb-peers-");
    var clients = new Processes(environment.clientCpus(), logDirectory);
    Load load =
        settings.getString("pipeline").equals("fleet")
            ? new FleetLoad(settings, environment, rate, clients)
            : new NexmarkLoad(settings, environment.seed(), rate, clients);
    Settings runSettings =
        settings
            .withOverrides(Map.of("directory", directory.toString()))
            .withOverrides(load.createParameters(directory));
    Engine engine =
        settings.getString("engine").equals("ebb")
            ? new EbbEngine(runSettings, environment.engineCpus(), logDirectory, clients)
            : new PeerEngine(runSettings, environment.engineCpus(), logDirectory);
    Runnable cleanUp = () -> stopAndDelete(clients, engine, directory);
    Runtime.getRuntime().addShutdownHook(new Thread(cleanUp));
    try {
      printProgress("starting, with logs in " + logDirectory);
      Result result = runWorkload(engine, load, clients, rate);
      printProgress(
          "correct; p99 of each 10 s window: "
              + result.report().windows().stream().map(ClientReport.Latency::p99Ms).toList());
      System.out.println(result.formatRow());
      return result;
    } finally {
      cleanUp.run();
    }
  }

  private Result runWorkload(Engine engine, Load load, Processes clients, int rate)
      throws IOException, InterruptedException, ExecutionException {
    String bootstrap = engine.start();
    printProgress("preloading");
    load.sendPreload(bootstrap);
    engine.awaitCatchUp();

    printProgress("sending " + rate + " events/s");
    long startMs = System.currentTimeMillis() + CLIENT_START_MS;
    long timedStartMs = startMs + settings.getInt("warm-up-seconds") * 1_000L;
    long timedEndMs = timedStartMs + settings.getInt("timed-seconds") * 1_000L;
    List<Processes.Child> children = load.startClients(bootstrap, startMs);
    var meter = new CpuMeter(engine, clients);
    boolean isEventPending = event != Event.NONE;
    while (children.stream().anyMatch(child -> child.process().isAlive())) {
      engine.throwIfFailed();
      clients.throwIfAnyFailed();
      meter.takeSample();
      if (isEventPending && System.currentTimeMillis() >= timedStartMs + EVENT_DELAY_MS) {
        isEventPending = false;
        triggerEvent(engine);
      }
      Thread.sleep(SAMPLE_INTERVAL_MS);
    }
    var output = new StringBuilder();
    for (Processes.Child child : children) {
      output.append(child.awaitOutput());
    }
    var report = ClientReport.parseOutput(output.toString());
    // An overloaded engine works off its backlog after the load, and that work counts.
    long backlogMs =
        report.isSustained()
            ? 0
            : Math.max(0, report.windows().getLast().maxMs() - report.windows().getFirst().p50Ms());
    return new Result(name, rate, report, meter.getUsage(timedStartMs, timedEndMs + backlogMs));
  }

  private void triggerEvent(Engine engine) throws IOException, InterruptedException {
    printProgress(event.name().toLowerCase(Locale.ROOT));
    if (event == Event.RESCALE) {
      engine.addWorkers();
    } else {
      engine.killWorker();
    }
  }

  private void printProgress(String text) {
    System.out.printf(Locale.ROOT, "%tT %s: %s%n", System.currentTimeMillis(), name, text);
  }

  private static void stopAndDelete(Processes clients, Engine engine, Path directory) {
    clients.close();
    engine.close();
    try {
      Utils.delete(directory.toFile());
    } catch (IOException e) {
      throw new UncheckedIOException("could not delete " + directory, e);
    }
  }
}
