package dev.ebb.simulated;

import dev.ebb.simulated.ordered.OrderedScenario;
import dev.ebb.simulation.Simulation;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** Runs a range of seeds, and prints the failing ones. With one seed, it also prints the log. */
public final class Campaign {
  private static final String USAGE = "usage: simulate [--fail-fast] FIRST_SEED COUNT [THREADS]";
  static final long FIRST_DEPLOY_SEED = 1_000_000_000;
  static final long FIRST_ORDERED_SEED = 5_000_000_000L;
  private static final int PROGRESS_PERIOD = 1000;
  private static final int MAX_MESSAGE_LENGTH = 300;

  /** In real time. Only an action that never returns takes this long. */
  private static final int SEED_TIMEOUT_MINUTES = 5;

  private final ExecutorService executor;
  private final int threadCount;
  private final boolean isFailFast;
  private long passedCount;
  private long failedCount;
  private long traceHash;

  private Campaign(int threadCount, boolean isFailFast) {
    this.threadCount = threadCount;
    this.isFailFast = isFailFast;
    executor = Executors.newFixedThreadPool(threadCount, Thread.ofPlatform().daemon().factory());
  }

  /** Exits with 0 if all seeds pass, 1 if one fails, and 2 for bad arguments. */
  public static void main(String[] commandLine) throws InterruptedException {
    var arguments = new ArrayList<>(List.of(commandLine));
    boolean isFailFast = arguments.remove("--fail-fast");
    if (!String.join(" ", arguments).matches("\\d{1,18} [1-9]\\d{0,8}( [1-9]\\d{0,3})?")) {
      System.err.println(USAGE);
      System.exit(2);
    }
    long firstSeed = Long.parseLong(arguments.get(0));
    int seedCount = Integer.parseInt(arguments.get(1));
    int threadCount =
        arguments.size() > 2
            ? Integer.parseInt(arguments.get(2))
            : Runtime.getRuntime().availableProcessors();
    System.setProperty("org.slf4j.simpleLogger.defaultLogLevel", seedCount == 1 ? "info" : "off");
    System.setProperty("org.slf4j.simpleLogger.showThreadName", "false");
    System.setProperty("org.slf4j.simpleLogger.showShortLogName", "true");
    System.exit(new Campaign(threadCount, isFailFast).runSeeds(firstSeed, seedCount) ? 0 : 1);
  }

  /** Collects the results in the order of the seeds, so the output is the same on any machine. */
  private boolean runSeeds(long firstSeed, int seedCount) throws InterruptedException {
    var pending = new ArrayDeque<Future<Long>>();
    long endSeed = firstSeed + seedCount;
    for (long seed = firstSeed; seed < endSeed && !(isFailFast && failedCount > 0); seed++) {
      while (pending.size() < 64 * threadCount && seed + pending.size() < endSeed) {
        long nextSeed = seed + pending.size();
        pending.add(executor.submit(() -> runSeed(nextSeed, seedCount == 1)));
      }
      collectResult(seed, pending.remove(), seedCount == 1);
      if ((passedCount + failedCount) % PROGRESS_PERIOD == 0 && seed + 1 < endSeed) {
        System.out.printf("progress: %d passed, %d failed%n", passedCount, failedCount);
      }
    }
    System.out.printf(
        "seeds from %d: %d passed, %d failed, trace hash %016x%n",
        firstSeed, passedCount, failedCount, traceHash);
    return failedCount == 0;
  }

  private void collectResult(long seed, Future<Long> result, boolean isVerbose)
      throws InterruptedException {
    try {
      traceHash += result.get(SEED_TIMEOUT_MINUTES, TimeUnit.MINUTES);
      passedCount++;
    } catch (ExecutionException | TimeoutException e) {
      failedCount++;
      Throwable failure = Objects.requireNonNullElse(e.getCause(), e);
      System.out.printf("seed %d FAILED: %." + MAX_MESSAGE_LENGTH + "s%n", seed, failure);
      if (isVerbose) {
        failure.printStackTrace(System.out);
      }
    }
  }

  private static long runSeed(long seed, boolean isVerbose)
      throws IOException, InterruptedException {
    var simulation = new Simulation(seed);
    if (isVerbose) {
      System.setErr(createLogStream(simulation));
    }
    if (seed >= FIRST_ORDERED_SEED) {
      OrderedScenario.runRandomScenario(simulation);
    } else if (seed >= FIRST_DEPLOY_SEED) {
      Scenario.runDeployScenario(simulation);
    } else {
      Scenario.runRandomScenario(simulation);
    }
    return simulation.getTraceHash();
  }

  /** Returns a stream that starts each log line with the virtual time and the running host. */
  private static PrintStream createLogStream(Simulation simulation) {
    return new PrintStream(System.out, true, StandardCharsets.UTF_8) {
      @Override
      public void println(@Nullable String line) {
        double seconds = simulation.getElapsedTime().toNanos() / 1e9;
        System.out.printf("%9.4f %-6s %s%n", seconds, simulation.getRunningHost(), line);
      }
    };
  }
}
