package dev.ebb.benchmarks.command;

import dev.ebb.benchmarks.cluster.FaultInjector;
import dev.ebb.benchmarks.cluster.LocalCluster;
import dev.ebb.benchmarks.workload.LoadClock;
import dev.ebb.benchmarks.workload.Workload;
import java.io.IOException;

/** Ends the run if a local cluster exits, and injects the faults that are due. */
record FaultProbe(LocalCluster cluster, FaultInjector faults, Workload workload, LoadClock clock)
    implements Probe {
  @Override
  public void poll() throws IOException, InterruptedException {
    cluster.throwIfExited();
    long millis = clock.getMillis();
    if (millis < workload.getEndMillis()) {
      faults
          .injectDueFault(millis - workload.getWarmUpMillis())
          .ifPresent(description -> Report.printLine("%s", description));
    }
  }
}
