package dev.ebb.benchmarks.command;

import dev.ebb.benchmarks.checker.Checker;
import dev.ebb.benchmarks.checker.LatencyRecorder;
import dev.ebb.benchmarks.checker.Verdict;
import dev.ebb.benchmarks.generator.Generator;
import dev.ebb.benchmarks.workload.LoadClock;
import dev.ebb.benchmarks.workload.Workload;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Generates and checks in one process. */
@Command(
    name = "run",
    description = "Send the workload to a running engine, and verify its output.")
public final class RunCommand implements Callable<Integer> {
  @Mixin private final BootstrapOption bootstrap = new BootstrapOption();
  @Mixin private final WorkloadOptions workloadOptions = new WorkloadOptions();
  @Mixin private final ClientOptions clients = new ClientOptions();

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    Workload workload = workloadOptions.createWorkload();
    Report.printLine("workload: %s", workload);
    try (Checker checker = clients.createChecker(bootstrap.servers, workload);
        Generator generator =
            clients.createGenerator(bootstrap.servers, workload, Generator.Slice.ALL)) {
      Phases.runPreload(generator);
      LoadClock clock = Phases.createClock();
      LatencyRecorder latency = checker.recordLatency(workload, clock);
      List<Probe> probes =
          List.of(
              Probe.ofSchedule(workload, clock),
              Probe.ofGenerator(generator),
              Probe.ofChecker(checker, latency));
      Verdict verdict =
          Phases.runCheckedLoad(generator, clock, checker, clients.getTimeouts(), probes);
      int exitCode = Report.printVerdict(verdict);
      if (verdict.isCorrect()) {
        Report.printLatency(latency);
        Report.printGenerator(generator);
      }
      return exitCode;
    }
  }
}
