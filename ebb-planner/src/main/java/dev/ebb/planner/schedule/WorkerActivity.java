package dev.ebb.planner.schedule;

import dev.ebb.cluster.control.WorkerReport;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/** One worker's latest load, and the tasks that it has received lately. */
final class WorkerActivity {
  /** A worker with a higher load needs relief. */
  private static final double BUSY_LOAD = 0.8;

  /** An earlier report hardly shows the load of a task that has arrived. */
  private static final long MIN_REPORT_NANOS = Duration.ofMillis(600).toNanos();

  private record ArrivedLoad(double load, long arrivalNanos) {}

  private final BitSet chains = new BitSet();
  private final Deque<ArrivedLoad> unreportedLoads = new ArrayDeque<>();

  private @Nullable WorkerReport report;
  private @Nullable Long firstTaskNanos;
  private @Nullable Long lastTaskNanos;
  private @Nullable Long busyStartNanos;
  private @Nullable Long drainStartNanos;

  void addTask(int chain, long nowNanos) {
    chains.set(chain);
    firstTaskNanos = firstTaskNanos == null ? Long.valueOf(nowNanos) : firstTaskNanos;
    lastTaskNanos = nowNanos;
  }

  /** Counts {@code load} until a report includes it. */
  void addArrivedLoad(double load, long nowNanos) {
    unreportedLoads.addLast(new ArrivedLoad(load, nowNanos));
  }

  /** Returns whether {@code newReport} includes a load that no earlier one did. */
  boolean addReport(WorkerReport newReport, long nowNanos) {
    report = newReport;

    if (!isBusy()) {
      busyStartNanos = null;
    } else if (busyStartNanos == null) {
      busyStartNanos = nowNanos;
    }
    return unreportedLoads.removeIf(each -> nowNanos - each.arrivalNanos >= MIN_REPORT_NANOS);
  }

  /** Returns the time for which the calls have had {@code isDrained}, or 0. */
  long trackDrain(boolean isDrained, long nowNanos) {
    if (!isDrained) {
      drainStartNanos = null;
      return 0;
    }
    drainStartNanos = drainStartNanos == null ? Long.valueOf(nowNanos) : drainStartNanos;
    return nowNanos - drainStartNanos;
  }

  double sumUnreportedLoads() {
    return unreportedLoads.stream().mapToDouble(ArrivedLoad::load).sum();
  }

  boolean hasTasks() {
    return !chains.isEmpty();
  }

  boolean hasRunChain(int chain) {
    return chains.get(chain);
  }

  boolean hasHadTasksFor(Duration duration, long nowNanos) {
    return hasElapsed(firstTaskNanos, duration, nowNanos);
  }

  boolean hasReceivedTaskWithin(Duration duration, long nowNanos) {
    return lastTaskNanos != null && !hasElapsed(lastTaskNanos, duration, nowNanos);
  }

  boolean hasBeenBusyFor(Duration duration, long nowNanos) {
    return hasElapsed(busyStartNanos, duration, nowNanos);
  }

  int getCoreCount() {
    return report == null ? 1 : Math.max(1, report.coreCount());
  }

  /** Returns the fraction of the cores that serving takes, or 1 while work waits for them. */
  double getLoad() {
    return isSaturated() ? 1 : toLoad(report == null ? 0 : report.cpuTime().servingNanos());
  }

  double getCompilerLoad() {
    return toLoad(report == null ? 0 : report.cpuTime().compilerNanos());
  }

  boolean isBusy() {
    return getLoad() > BUSY_LOAD;
  }

  boolean isSaturated() {
    return report != null && report.showsSaturation();
  }

  /** Such a worker reports empty intervals. It receives state, but runs no task yet. */
  boolean isWarmingUp() {
    return report != null && report.intervalNanos() == 0;
  }

  private double toLoad(long nanos) {
    return report == null
        ? 0
        : (double) nanos / Math.max(1, report.intervalNanos()) / getCoreCount();
  }

  private static boolean hasElapsed(@Nullable Long startNanos, Duration duration, long nowNanos) {
    return startNanos != null && nowNanos - startNanos >= duration.toNanos();
  }
}
