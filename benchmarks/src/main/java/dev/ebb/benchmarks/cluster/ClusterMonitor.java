package dev.ebb.benchmarks.cluster;

import dev.ebb.benchmarks.workload.LoadClock;
import dev.ebb.benchmarks.workload.Workload;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.DoubleSupplier;

/** Samples a cluster's status and CPU time. */
public final class ClusterMonitor {
  /** A sample costs the cluster a status request, and this process a scan of {@code /proc}. */
  private static final long SAMPLE_INTERVAL_MILLIS = 1_000;

  private static final Duration READY_TIMEOUT = Duration.ofMinutes(3);

  private final AdminClient admin;
  private final DoubleSupplier clusterCpuSeconds;
  private final UsageHistory history = new UsageHistory();
  private final Set<ClusterStatus.LateWindow> lateWindows = new LinkedHashSet<>();
  private final NavigableMap<Long, Long> migrationCounts = new TreeMap<>();
  private ClusterStatus status;
  private long loadStartTimeMillis;
  private long nextSampleMillis = Long.MIN_VALUE;
  private long migrationCount;
  private double maxPauseMillis;

  private ClusterMonitor(AdminClient admin, DoubleSupplier clusterCpuSeconds)
      throws IOException, InterruptedException {
    this.admin = admin;
    this.clusterCpuSeconds = clusterCpuSeconds;
    this.status = admin.awaitReady(READY_TIMEOUT);
  }

  public static ClusterMonitor ofLocal(LocalCluster cluster)
      throws IOException, InterruptedException {
    return new ClusterMonitor(cluster.getAdminClient(), cluster::readCpuSeconds);
  }

  /** Waits until the cluster is ready. Its CPU time is unknown, and counts as 0. */
  public static ClusterMonitor ofRemote(AdminClient admin)
      throws IOException, InterruptedException {
    return new ClusterMonitor(admin, () -> 0);
  }

  public void takeSampleIfDue(LoadClock clock) throws InterruptedException {
    if (clock.getMillis() < nextSampleMillis) {
      return;
    }
    nextSampleMillis = clock.getMillis() + SAMPLE_INTERVAL_MILLIS;
    loadStartTimeMillis = System.currentTimeMillis() - clock.getMillis();
    admin.fetchStatus().ifPresent(this::applyStatus);
    migrationCounts.put(clock.getMillis(), migrationCount);
    history.addSample(
        new UsageHistory.Sample(
            clock.getMillis(),
            clusterCpuSeconds.getAsDouble(),
            CpuTime.readProcess(ProcessHandle.current()).ownSeconds(),
            status.workerCount()));
  }

  /** Returns the cluster's own bill for the timed phase, which must have ended. */
  public Optional<Bill> fetchBill(Workload workload) throws InterruptedException {
    return admin.fetchBill(
        loadStartTimeMillis + workload.getWarmUpMillis(),
        loadStartTimeMillis + workload.getEndMillis());
  }

  public UsageHistory getHistory() {
    return history;
  }

  /** Returns the cluster's diagnoses of late windows, by their ends on the load's clock. */
  public NavigableMap<Long, String> getDiagnoses() {
    var diagnoses = new TreeMap<Long, String>();
    lateWindows.forEach(
        window -> diagnoses.put(window.endTimeMillis() - loadStartTimeMillis, window.diagnosis()));
    return diagnoses;
  }

  public int getWorkerCount() {
    return status.workerCount();
  }

  public long getMigrationCount() {
    return migrationCount;
  }

  /** Returns the migrations that ended from {@code startMillis} on the load's clock. */
  public long countMigrationsSince(long startMillis) {
    Map.Entry<Long, Long> earlier = migrationCounts.floorEntry(startMillis);
    return migrationCount - (earlier == null ? 0 : earlier.getValue());
  }

  public double getMaxPauseMillis() {
    return maxPauseMillis;
  }

  /** Accumulates the statistics here, because the cluster's own can restart with a new leader. */
  private void applyStatus(ClusterStatus newStatus) {
    migrationCount += Math.max(0, newStatus.migrationCount() - status.migrationCount());
    maxPauseMillis = Math.max(maxPauseMillis, newStatus.maxPauseMillis());
    lateWindows.addAll(newStatus.lateWindows());
    status = newStatus;
  }
}
