package dev.ebb.benchmarks.cluster;

import dev.ebb.benchmarks.workload.LoadClock;
import java.io.IOException;

/** Samples a cluster's status and CPU time. */
public final class ClusterMonitor {
  /** A sample costs the cluster a status request, and this process a scan of {@code /proc}. */
  private static final long SAMPLE_INTERVAL_MILLIS = 1_000;

  private final LocalCluster cluster;
  private final UsageHistory history = new UsageHistory();
  private ClusterStatus status;
  private long nextSampleMillis = Long.MIN_VALUE;
  private long migrationCount;
  private double maxPauseMillis;

  public ClusterMonitor(LocalCluster cluster) throws IOException, InterruptedException {
    this.cluster = cluster;
    this.status =
        cluster
            .fetchStatus()
            .orElseThrow(() -> new IOException(cluster.getAdminUri() + "/status does not answer"));
  }

  public void takeSampleIfDue(LoadClock clock) throws InterruptedException {
    if (clock.getMillis() < nextSampleMillis) {
      return;
    }
    nextSampleMillis = clock.getMillis() + SAMPLE_INTERVAL_MILLIS;
    cluster.fetchStatus().ifPresent(this::applyStatus);
    history.addSample(
        new UsageHistory.Sample(
            clock.getMillis(),
            cluster.readCpuSeconds(),
            CpuTime.readProcess(ProcessHandle.current()).ownSeconds(),
            status.workerCount()));
  }

  public UsageHistory getHistory() {
    return history;
  }

  public int getWorkerCount() {
    return status.workerCount();
  }

  public long getMigrationCount() {
    return migrationCount;
  }

  public double getMaxPauseMillis() {
    return maxPauseMillis;
  }

  /** Accumulates the statistics here, because the cluster's own can restart with a new leader. */
  private void applyStatus(ClusterStatus newStatus) {
    migrationCount += Math.max(0, newStatus.migrationCount() - status.migrationCount());
    maxPauseMillis = Math.max(maxPauseMillis, newStatus.maxPauseMillis());
    status = newStatus;
  }
}
