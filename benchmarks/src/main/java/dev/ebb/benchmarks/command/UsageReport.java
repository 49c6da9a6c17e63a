package dev.ebb.benchmarks.command;

import dev.ebb.benchmarks.checker.LatencyRecorder;
import dev.ebb.benchmarks.cluster.ClusterMonitor;
import dev.ebb.benchmarks.cluster.UsageHistory;
import dev.ebb.benchmarks.workload.Workload;

/** Prints the workers and migrations of a timed phase. */
record UsageReport(Workload workload, LatencyRecorder latency, ClusterMonitor monitor) {
  /** An overloaded cluster works off its backlog after the load has ended, and that work counts. */
  long getEndMillis() {
    return Math.max(workload.getEndMillis(), latency.getLastReceiptMillis());
  }

  UsageHistory.Usage getUsage() {
    return monitor.getHistory().getUsage(workload.getWarmUpMillis(), getEndMillis());
  }

  /** Prints each window's latency with its rate and its workers, and then the totals. */
  void printUsage() {
    Report.printLatency(latency, this::describeWindow);
    monitor.getDiagnoses().tailMap(workload.getWarmUpMillis()).forEach(this::printDiagnosis);
    UsageHistory.Usage usage = getUsage();
    Report.printLine(
        "migrations: %d, of which %d in the timed phase; longest pause %.0f ms",
        monitor.getMigrationCount(),
        monitor.countMigrationsSince(workload.getWarmUpMillis()),
        monitor.getMaxPauseMillis());
    Report.printLine("workers: %d to %d", usage.minWorkers(), usage.maxWorkers());
    Report.printLine(
        "worker-seconds: %.0f, which is %.0f%% of the %.0f for static provisioning",
        usage.workerSeconds(),
        100 * usage.workerSeconds() / usage.staticWorkerSeconds(),
        usage.staticWorkerSeconds());
  }

  private void printDiagnosis(long endMillis, String diagnosis) {
    Report.printLine(
        "  late until %4d s, %s", (endMillis - workload.getWarmUpMillis()) / 1_000, diagnosis);
  }

  private String describeWindow(LatencyRecorder.Window window) {
    long startMillis = workload.getWarmUpMillis() + window.startSeconds() * 1_000;
    long endMillis = Math.min(workload.getEndMillis(), startMillis + LatencyRecorder.WINDOW_MILLIS);
    double workerSeconds = monitor.getHistory().getUsage(startMillis, endMillis).workerSeconds();
    return Report.formatText(
        ", offered %.0f/s, %.1f workers",
        workload.getProfile().getRateAt((startMillis + endMillis) / 2e3),
        workerSeconds * 1e3 / (endMillis - startMillis));
  }
}
