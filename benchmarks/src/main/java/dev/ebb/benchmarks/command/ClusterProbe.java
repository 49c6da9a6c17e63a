package dev.ebb.benchmarks.command;

import dev.ebb.benchmarks.cluster.ClusterMonitor;
import dev.ebb.benchmarks.cluster.FaultInjector;
import dev.ebb.benchmarks.cluster.LocalCluster;
import dev.ebb.benchmarks.workload.LoadClock;
import dev.ebb.benchmarks.workload.Workload;
import java.io.IOException;
import java.util.List;

/** Samples a local cluster during the load, and injects the faults that are due. */
record ClusterProbe(
    LocalCluster cluster,
    ClusterMonitor monitor,
    FaultInjector faults,
    Workload workload,
    LoadClock clock)
    implements Probe {
  @Override
  public void poll() throws IOException, InterruptedException {
    cluster.throwIfExited();
    monitor.takeSampleIfDue(clock);
    long millis = clock.getMillis();
    if (millis < workload.getEndMillis()) {
      faults
          .injectDueFault(millis - workload.getWarmUpMillis())
          .ifPresent(description -> Report.printLine("%s", description));
    }
  }

  @Override
  public List<String> getColumns() {
    return List.of(
        Report.formatText("workers %2d", monitor.getWorkerCount()),
        Report.formatText("migrations %d", monitor.getMigrationCount()));
  }
}
