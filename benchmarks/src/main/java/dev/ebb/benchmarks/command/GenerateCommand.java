package dev.ebb.benchmarks.command;

import dev.ebb.benchmarks.generator.Generator;
import dev.ebb.benchmarks.workload.LoadClock;
import dev.ebb.benchmarks.workload.Workload;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Sends a workload, or one machine's slice of it. */
@Command(name = "generate", description = "Send the workload to a running engine.")
public final class GenerateCommand implements Callable<Integer> {
  private enum Phase {
    PRELOAD,
    LOAD,
    BOTH
  }

  @Mixin private final BootstrapOption bootstrap = new BootstrapOption();
  @Mixin private final WorkloadOptions workloadOptions = new WorkloadOptions();
  @Mixin private final ClientOptions clients = new ClientOptions();

  @Option(names = "--phase", description = "What to send: preload, load or both.")
  private Phase phase = Phase.BOTH;

  @Option(names = "--generator-index", description = "The index of this generator, from 0.")
  private int generatorIndex = 0;

  @Mixin private final StartOptions start = new StartOptions();

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    Workload workload = workloadOptions.createWorkload();
    var slice = new Generator.Slice(generatorIndex, start.generatorCount);
    if (phase != Phase.PRELOAD) {
      start.requireSharedStart();
    }
    Report.printLine("workload: %s", workload);
    try (Generator generator = clients.createGenerator(bootstrap.servers, workload, slice)) {
      if (phase != Phase.LOAD) {
        Phases.runPreload(generator);
      }
      if (phase != Phase.PRELOAD) {
        sendLoad(workload, generator, start.awaitGeneratorClock(generatorIndex));
      }
    }
    return CommandLine.ExitCode.OK;
  }

  private static void sendLoad(Workload workload, Generator generator, LoadClock clock)
      throws IOException, InterruptedException, ExecutionException {
    Phases.runPhase(
        () -> {
          generator.sendLoad(clock);
          return generator;
        },
        List.of(Probe.ofSchedule(workload, clock), Probe.ofGenerator(generator)));
    Report.printGenerator(generator);
  }
}
