package dev.ebb.benchmarks.command;

import dev.ebb.benchmarks.checker.Checker;
import dev.ebb.benchmarks.checker.LatencyRecorder;
import dev.ebb.benchmarks.checker.LatencyTrace;
import dev.ebb.benchmarks.checker.Verdict;
import dev.ebb.benchmarks.cluster.AdminClient;
import dev.ebb.benchmarks.cluster.ClusterMonitor;
import dev.ebb.benchmarks.generator.Generator;
import dev.ebb.benchmarks.workload.LoadClock;
import dev.ebb.benchmarks.workload.Workload;
import java.io.IOException;
import java.io.Writer;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Generates and checks in one process. */
@Command(
    name = "run",
    description = "Send the workload to a running engine, and verify its output.")
public final class RunCommand implements Callable<Integer> {
  @Mixin private final BootstrapOption bootstrap = new BootstrapOption();

  @Option(
      names = "--url",
      description =
          "Ebb's admin API. With it, the run waits for the cluster, and reports its workers.")
  private @Nullable URI adminUri;

  @Option(
      names = "--machines",
      split = ",",
      paramLabel = "<host:port>",
      description =
          "Instances of serve-counters, whose machines are measured at each constant rate.")
  private List<String> machineAddresses = new ArrayList<>();

  @Mixin private final StartOptions start = new StartOptions();
  @Mixin private final WorkloadOptions workloadOptions = new WorkloadOptions();
  @Mixin private final ClientOptions clients = new ClientOptions();
  @Mixin private final LatencyTraceOption latencyTrace = new LatencyTraceOption();

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    Workload workload = workloadOptions.createWorkload();
    start.requireSharedStart();
    Report.printLine("workload: %s", workload);
    if (adminUri == null) {
      return runWorkload(workload, null);
    }
    try (var admin = new AdminClient(adminUri, clients.getCredentials())) {
      return runWorkload(workload, ClusterMonitor.ofRemote(admin));
    }
  }

  private int runWorkload(Workload workload, @Nullable ClusterMonitor monitor)
      throws IOException, InterruptedException, ExecutionException {
    var slice = new Generator.Slice(0, start.generatorCount);
    try (Writer trace = latencyTrace.openFile();
        Checker checker = clients.createChecker(bootstrap.servers, workload);
        Generator generator =
            start.hasSeparateChecker
                ? clients.createIdleGenerator(bootstrap.servers, workload)
                : clients.createGenerator(bootstrap.servers, workload, slice)) {
      if (start.startTimeMillis == null && !start.hasSeparateChecker) {
        Phases.runPreload(generator);
      }
      LoadClock clock = start.awaitCheckerClock();
      LatencyRecorder latency = checker.recordLatency(workload, clock);
      if (trace != null) {
        checker.addListenerFactory(
            new LatencyTrace(trace, workload, clock, generator::getPartition)::stampReceipt);
      }
      var machines = new MachineProbe(machineAddresses, workload, clock);
      var probes = new ArrayList<Probe>(List.of(machines));
      probes.add(Probe.ofSchedule(workload, clock));
      if (!start.hasSeparateChecker) {
        probes.add(Probe.ofGenerator(generator));
      }
      probes.add(Probe.ofChecker(checker, latency));
      if (monitor != null) {
        probes.add(new ClusterProbe(monitor, clock));
      }
      Verdict verdict =
          Phases.runCheckedLoad(generator, clock, checker, clients.getTimeouts(), probes);
      int exitCode = Report.printVerdict(verdict);
      if (verdict.isCorrect()) {
        if (monitor == null) {
          Report.printLatency(latency);
        } else {
          new UsageReport(workload, latency, monitor).printUsage();
          monitor.fetchBill(workload).ifPresent(bill -> Report.printLine("%s", bill.describe()));
        }
        if (!start.hasSeparateChecker) {
          Report.printGenerator(generator);
        }
        machines.printReport();
      }
      return exitCode;
    }
  }
}
