package dev.ebb.benchmarks.command;

import dev.ebb.benchmarks.checker.Checker;
import dev.ebb.benchmarks.checker.LatencyRecorder;
import dev.ebb.benchmarks.checker.LatencyTrace;
import dev.ebb.benchmarks.checker.Verdict;
import dev.ebb.benchmarks.cluster.Bill;
import dev.ebb.benchmarks.cluster.ClusterMonitor;
import dev.ebb.benchmarks.cluster.CpuSet;
import dev.ebb.benchmarks.cluster.Fault;
import dev.ebb.benchmarks.cluster.FaultInjector;
import dev.ebb.benchmarks.cluster.LocalCluster;
import dev.ebb.benchmarks.cluster.UsageHistory;
import dev.ebb.benchmarks.generator.Generator;
import dev.ebb.benchmarks.noise.CpuNoise;
import dev.ebb.benchmarks.workload.FenceFile;
import dev.ebb.benchmarks.workload.LoadClock;
import dev.ebb.benchmarks.workload.Workload;
import java.io.IOException;
import java.io.Writer;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutionException;

/** Starts a local cluster, runs a checked workload against it, and prints what that cost. */
record ClusterBenchmark(
    Workload workload,
    LocalCluster.Config config,
    CpuNoise.Config noise,
    ClientOptions clients,
    LatencyTraceOption latencyTrace,
    List<Fault> faults) {
  private record Result(
      Verdict verdict,
      LatencyRecorder latency,
      Generator generator,
      ClusterMonitor monitor,
      Optional<Bill> bill,
      double busyShare) {}

  /** Returns the exit code. */
  int runBenchmark() throws IOException, InterruptedException, ExecutionException {
    Report.printLine("workload: %s", workload);
    Result result;
    try (var cluster = new LocalCluster(config, clients.getCredentials());
        var cpuNoise = new CpuNoise(noise)) {
      startCluster(cluster);
      cpuNoise.start(config.cpus());
      result = runWorkload(cluster);
    }
    // Nothing is running any more, so the last line of the report is the last line of output.
    int exitCode = Report.printVerdict(result.verdict());
    if (result.verdict().isCorrect()) {
      printCost(result);
    }
    return exitCode;
  }

  private void startCluster(LocalCluster cluster) throws IOException, InterruptedException {
    CpuSet generatorCpus = CpuSet.readAllowed().subtract(config.cpus());
    boolean sharesCpus = generatorCpus.cpus().isEmpty();
    Report.printLine(
        "cluster: %s, on CPUs %s, in %s",
        String.join(" ", config.arguments()), config.cpus(), cluster.getDirectory());
    FenceFile.writeFences(workload.getFences(), cluster.getFencesFile());
    cluster.start();
    if (!sharesCpus) {
      generatorCpus.pinCurrentProcess();
    }
    Report.printLine(
        "cluster is ready at %s; the generator %s",
        cluster.getAdminUri(), sharesCpus ? "shares its CPUs" : "runs on CPUs " + generatorCpus);
  }

  private Result runWorkload(LocalCluster cluster)
      throws IOException, InterruptedException, ExecutionException {
    String bootstrap = cluster.getBootstrapAddress();
    var monitor = ClusterMonitor.ofLocal(cluster);
    var injector = new FaultInjector(cluster, faults);
    try (Writer trace = latencyTrace.openFile();
        Checker checker = clients.createChecker(bootstrap, workload);
        Generator generator = clients.createGenerator(bootstrap, workload, Generator.Slice.ALL)) {
      Phases.runPreload(generator, cluster::throwIfExited);
      LoadClock clock = Phases.createClock();
      LatencyRecorder latency = checker.recordLatency(workload, clock);
      if (trace != null) {
        checker.addListenerFactory(
            new LatencyTrace(trace, workload, clock, generator::getPartition)::stampReceipt);
      }
      var busyShare = new BusyShareProbe(config.cpus(), workload, clock);
      List<Probe> probes =
          List.of(
              Probe.ofSchedule(workload, clock),
              Probe.ofGenerator(generator),
              Probe.ofChecker(checker, latency),
              new ClusterProbe(monitor, clock),
              busyShare,
              new FaultProbe(cluster, injector, workload, clock));
      Verdict verdict =
          Phases.runCheckedLoad(generator, clock, checker, clients.getTimeouts(), probes);
      injector.throwIfAnyPending();
      for (FaultInjector.Injection injection : injector.getInjections()) {
        Report.printStall(injection, latency.getStalls(), clock);
      }
      return new Result(
          verdict,
          latency,
          generator,
          monitor,
          monitor.fetchBill(workload),
          busyShare.getBusyShare());
    }
  }

  private void printCost(Result result) {
    var report = new UsageReport(workload, result.latency(), result.monitor());
    report.printUsage();
    result.bill().ifPresent(bill -> Report.printLine("%s", bill.describe()));
    UsageHistory.Usage usage = report.getUsage();
    double seconds = (report.getEndMillis() - workload.getWarmUpMillis()) / 1e3;
    Report.printLine(
        "mean busy share of the cluster's CPUs: %.2f, with noise of gain %s",
        result.busyShare(), noise.gain());
    Report.printGenerator(result.generator());
    Report.printLine(
        "CPU-seconds in %.1f s: cluster %.1f, %s %.1f (not counted)",
        seconds,
        usage.clusterCpuSeconds(),
        noise.gain() == 0 ? "generator and checker" : "generator, checker and noise",
        usage.generatorCpuSeconds());
    Report.printLine(
        "%.0f events per CPU-second",
        result.generator().getTimedEventCount() / usage.clusterCpuSeconds());
  }
}
