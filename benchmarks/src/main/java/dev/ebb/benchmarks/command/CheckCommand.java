package dev.ebb.benchmarks.command;

import dev.ebb.benchmarks.checker.Checker;
import dev.ebb.benchmarks.checker.LatencyRecorder;
import dev.ebb.benchmarks.checker.Verdict;
import dev.ebb.benchmarks.workload.LoadClock;
import dev.ebb.benchmarks.workload.Workload;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Verifies the output for a workload that other processes send. */
@Command(name = "check", description = "Verify the output of a running engine.")
public final class CheckCommand implements Callable<Integer> {
  @Mixin private final BootstrapOption bootstrap = new BootstrapOption();
  @Mixin private final WorkloadOptions workloadOptions = new WorkloadOptions();
  @Mixin private final ClientOptions clients = new ClientOptions();

  @Option(
      names = "--start-time",
      paramLabel = "<epoch millis>",
      description =
          "The generators' start time. Without it, the load must have ended, and no latency is"
              + " reported.")
  private @Nullable Long startTimeMillis;

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    Workload workload = workloadOptions.createWorkload();
    Report.printLine("workload: %s", workload);
    try (Checker checker = clients.createChecker(bootstrap.servers, workload)) {
      if (startTimeMillis == null) {
        return Report.printVerdict(checker.awaitVerdict(clients.getTimeouts()));
      }
      var clock = new LoadClock(Instant.ofEpochMilli(startTimeMillis));
      LatencyRecorder latency = checker.recordLatency(workload, clock);
      Verdict verdict =
          Phases.runPhase(
              () -> {
                clock.sleepUntil(workload.getEndMillis());
                return checker.awaitVerdict(clients.getTimeouts());
              },
              List.of(Probe.ofSchedule(workload, clock), Probe.ofChecker(checker, latency)));
      int exitCode = Report.printVerdict(verdict);
      if (verdict.isCorrect()) {
        Report.printLatency(latency);
      }
      return exitCode;
    }
  }
}
