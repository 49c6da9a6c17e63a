package dev.ebb.benchmarks.command;

import dev.ebb.benchmarks.checker.Checker;
import dev.ebb.benchmarks.checker.Verdict;
import dev.ebb.benchmarks.generator.Generator;
import dev.ebb.benchmarks.workload.LoadClock;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs the phases of a benchmark in the background, while the caller's thread polls probes. */
final class Phases {
  private static final long POLL_MILLIS = 200;
  private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(5);
  private static final Duration START_DELAY = Duration.ofMillis(500);

  private Phases() {}

  /** Returns a clock for a load that starts as soon as the generator's threads can be ready. */
  static LoadClock createClock() {
    return new LoadClock(Instant.now().plus(START_DELAY));
  }

  /** Returns a clock for a load that starts at {@code startTimeMillis}, or soon if that is null. */
  static LoadClock createClock(@Nullable Long startTimeMillis) {
    LoadClock clock =
        startTimeMillis == null
            ? createClock()
            : new LoadClock(Instant.ofEpochMilli(startTimeMillis));
    if (clock.getMillis() > 0) {
      Report.printLine(
          "warning: --start-time passed %,d ms ago, and that delay counts as latency",
          clock.getMillis());
    }
    return clock;
  }

  static void runPreload(Generator generator, Probe... otherProbes)
      throws IOException, InterruptedException, ExecutionException {
    Report.printLine("preloading assignments and legs");
    Instant start = Instant.now();
    runPhase(
        () -> {
          generator.sendPreload();
          return generator;
        },
        Stream.concat(Stream.of(Probe.ofGenerator(generator)), Stream.of(otherProbes)).toList());
    Report.printLine(
        "preloaded %,d records in %.1f s",
        generator.getEventCount(), Duration.between(start, Instant.now()).toMillis() / 1e3);
  }

  /** Sends the load with {@code generator}, and returns the verdict of {@code checker} on it. */
  static Verdict runCheckedLoad(
      Generator generator,
      LoadClock clock,
      Checker checker,
      Checker.Timeouts timeouts,
      List<Probe> probes)
      throws IOException, InterruptedException, ExecutionException {
    return runPhase(
        () -> {
          generator.sendLoad(clock);
          Report.printLine("load acknowledged, checking the output");
          Instant acknowledgementTime = Instant.now();
          Verdict verdict = checker.awaitVerdict(timeouts);
          Report.printLine(
              "last output: %.1f s after the last acknowledgement",
              Duration.between(acknowledgementTime, checker.getLastReceiptTime()).toMillis() / 1e3);
          return verdict;
        },
        probes);
  }

  static <T> T runPhase(Callable<T> phase, List<Probe> probes)
      throws IOException, InterruptedException, ExecutionException {
    var task = new FutureTask<>(phase);
    Thread.ofPlatform().name("phase").daemon().start(task);
    Instant nextProgress = Instant.now().plus(PROGRESS_INTERVAL);
    try {
      while (true) {
        for (Probe probe : probes) {
          probe.poll();
        }
        if (task.isDone()) {
          return task.get();
        }
        if (Instant.now().isAfter(nextProgress)) {
          nextProgress = Instant.now().plus(PROGRESS_INTERVAL).minusMillis(POLL_MILLIS / 2);
          printProgress(probes);
        }
        Thread.sleep(POLL_MILLIS);
      }
    } finally {
      task.cancel(true);
    }
  }

  private static void printProgress(List<Probe> probes) {
    Report.printLine(
        "%s",
        probes.stream()
            .flatMap(probe -> probe.getColumns().stream())
            .collect(Collectors.joining("   ")));
  }
}
