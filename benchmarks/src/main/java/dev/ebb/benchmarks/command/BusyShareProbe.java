package dev.ebb.benchmarks.command;

import dev.ebb.benchmarks.cluster.CpuSet;
import dev.ebb.benchmarks.workload.LoadClock;
import dev.ebb.benchmarks.workload.Workload;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Measures how busy the cluster's CPUs are during the timed phase, noise included. */
final class BusyShareProbe implements Probe {
  private final CpuSet cpus;
  private final Workload workload;
  private final LoadClock clock;
  private CpuSet.@Nullable Ticks start;
  private double busyShare;

  BusyShareProbe(CpuSet cpus, Workload workload, LoadClock clock) {
    this.cpus = cpus;
    this.workload = workload;
    this.clock = clock;
  }

  @Override
  public void poll() throws IOException {
    long millis = clock.getMillis();
    if (millis < workload.getWarmUpMillis() || millis > workload.getEndMillis()) {
      return;
    }
    if (start == null) {
      start = cpus.readTicks();
    } else {
      busyShare = cpus.readTicks().computeBusyShareSince(start);
    }
  }

  double getBusyShare() {
    return busyShare;
  }
}
