package dev.ebb.benchmarks.command;

import dev.ebb.benchmarks.cluster.ClusterMonitor;
import dev.ebb.benchmarks.workload.LoadClock;
import java.util.List;

/** Samples a cluster's status during the load. */
record ClusterProbe(ClusterMonitor monitor, LoadClock clock) implements Probe {
  @Override
  public void poll() throws InterruptedException {
    monitor.takeSampleIfDue(clock);
  }

  @Override
  public List<String> getColumns() {
    return List.of(
        Report.formatText("workers %2d", monitor.getWorkerCount()),
        Report.formatText("migrations %d", monitor.getMigrationCount()));
  }
}
