package dev.ebb.peers.harness;

import dev.ebb.benchmarks.cluster.CpuSet;
import dev.ebb.peers.common.Settings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The command line of {@code benchmarks/peers/compare}. */
@Command(
    name = "compare",
    description = "Run the checked fleet workload on each setup in turn, and print the costs.",
    sortOptions = false,
    showDefaultValues = true)
public final class Main implements Callable<Integer> {
  private static final int DEFAULT_CPU_COUNT = 6;

  @Parameters(paramLabel = "<setup>", description = "Names of files in benchmarks/peers/setups.")
  private List<String> setupNames =
      List.of(
          "ebb", "flink", "streams-low-latency", "flink-fastest", "streams", "jet", "jet-fastest");

  @Option(
      names = "--cpus",
      description =
          "For the engine and its brokers. Default: the first 6. The clients get the rest.")
  private @Nullable CpuSet cpus;

  @Option(names = "--trucks", description = "The fleet's size.")
  private int truckCount = 400_000;

  @Option(names = "--legs", description = "Legs per truck, at 2 KiB of state each.")
  private int legCount = 2;

  @Option(names = "--seed", description = "The workload's seed. The default is fresh.")
  private long seed = ThreadLocalRandom.current().nextLong(1_000_000_000_000L);

  @Option(names = "--rate", description = "Events per second. Default: the setup's own.")
  private @Nullable Integer rate;

  @Option(names = "--find-rate", description = "Search for the highest sustained rate, in 5 runs.")
  private boolean findsRate;

  @Option(
      names = "--event",
      description = "What happens 10 s into the timed phase: ${COMPLETION-CANDIDATES}.")
  private Event event = Event.NONE;

  @Option(
      names = "--nexmark",
      paramLabel = "<query>",
      description = "Run q1, q3, q4, q5, q7, q8 or q11 instead, on Ebb or Flink.")
  private @Nullable String nexmarkQuery;

  @Option(
      names = "--set",
      paramLabel = "<[setup:]name=value>",
      description = "Overrides a setting of all setups, or of one. Repeatable.")
  private Map<String, String> overrides = new LinkedHashMap<>();

  @Option(names = "--temp-directory", description = "Where to create the data directories.")
  private Path tempDirectory = Path.of(System.getProperty("java.io.tmpdir"));

  @Option(names = "--log-directory", description = "Where to write the output of each process.")
  private Path logDirectory = Installation.getModuleDirectory("target").resolve("logs");

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      description = "Show this help.")
  boolean helpRequested;

  private Main() {}

  public static void main(String[] args) {
    System.exit(
        new CommandLine(new Main())
            .setCaseInsensitiveEnumValuesAllowed(true)
            .registerConverter(CpuSet.class, CpuSet::parse)
            .setExecutionExceptionHandler(
                (exception, commandLine, _) -> {
                  commandLine.getErr().println("error: " + exception.getMessage());
                  return CommandLine.ExitCode.SOFTWARE;
                })
            .execute(args));
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    CpuSet allowedCpus = CpuSet.readAllowed();
    CpuSet engineCpus = cpus == null ? allowedCpus.takeFirst(DEFAULT_CPU_COUNT) : cpus;
    CpuSet clientCpus = allowedCpus.subtract(engineCpus);
    if (clientCpus.cpus().isEmpty()) {
      throw new IllegalArgumentException("--cpus " + engineCpus + " leaves no CPU for the clients");
    }
    var environment =
        new Trial.Environment(
            engineCpus, clientCpus, tempDirectory, logDirectory, seed, truckCount, legCount);
    var setups = new LinkedHashMap<String, Settings>();
    for (String name : setupNames) {
      setups.put(name, loadSettings(name));
    }
    System.out.printf(
        Locale.ROOT,
        "seed %d, %,d trucks with %d legs, engine on CPUs %s, clients on CPUs %s%n",
        seed,
        truckCount,
        legCount,
        engineCpus,
        clientCpus);
    var rows = new ArrayList<String>();
    int exitCode = CommandLine.ExitCode.OK;
    for (Map.Entry<String, Settings> setup : setups.entrySet()) {
      var trial = new Trial(setup.getKey(), setup.getValue(), event, environment);
      int firstRate = rate == null ? setup.getValue().getInt("rate") : rate;
      try {
        rows.add(
            (findsRate ? trial.findSustainedRate(firstRate) : trial.runAtRate(firstRate))
                .formatRow());
      } catch (IOException | ExecutionException e) {
        rows.add(setup.getKey() + " failed: " + e.getMessage());
        System.out.println(rows.getLast());
        exitCode = CommandLine.ExitCode.SOFTWARE;
      }
    }
    System.out.println();
    System.out.println(Result.HEADER);
    rows.forEach(System.out::println);
    return exitCode;
  }

  private Settings loadSettings(String name) throws IOException {
    Settings settings = Installation.readSetup(name);
    if (nexmarkQuery != null) {
      settings =
          settings
              .withOverrides(settings.getSection("on-nexmark.").values())
              .withOverrides(Map.of("parameter.query", nexmarkQuery));
    }
    var commandLine = new Settings(overrides);
    return settings
        .withOverrides(settings.getSection(event.getSettingsPrefix()).values())
        .withOverrides(overrides)
        .withOverrides(commandLine.getSection(name + ":").values());
  }
}
