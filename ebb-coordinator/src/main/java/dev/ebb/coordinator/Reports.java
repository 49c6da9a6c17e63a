package dev.ebb.coordinator;

import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.control.PeerBytes;
import dev.ebb.cluster.control.Route;
import dev.ebb.cluster.control.TaskReport;
import dev.ebb.cluster.control.WorkerReport;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** The latest report of each worker. */
final class Reports {
  private final Map<Incarnation, WorkerReport> workers = new LinkedHashMap<>();
  private final Map<Placement, TaskReport> tasks = new HashMap<>();
  private final Map<TaskId, TaskReport> latestByTask = new HashMap<>();
  private final Map<TaskId, Incarnation> migrationTargets = new HashMap<>();
  private final Map<TaskId, Double> taskLoads = new HashMap<>();
  private final Map<Incarnation, Map<String, PeerBytes>> latestTraffic = new HashMap<>();
  private final Map<String, PeerBytes> totalTraffic = new HashMap<>();
  private long throttledBatches;
  private long discardedRecords;

  private record Placement(TaskId task, Incarnation worker) {}

  void add(Incarnation worker, WorkerReport report) {
    remove(worker);
    workers.put(worker, report);
    for (TaskReport task : report.tasks()) {
      tasks.put(new Placement(task.task(), worker), task);
      latestByTask.put(task.task(), task);
      taskLoads.put(
          task.task(), task.executionNanos() / Math.max(1, (double) report.intervalNanos()));
      if (task.phase() != TaskReport.Phase.RECOVERING) {
        migrationTargets.remove(task.task(), worker);
      }
    }
    throttledBatches += report.throttledBatches();
    discardedRecords += report.discardedRecords();
  }

  /** Adds the bytes, by protocol, of the interval of the worker's latest report. */
  void addTraffic(Incarnation worker, Map<String, PeerBytes> traffic) {
    latestTraffic.put(worker, traffic);
    traffic.forEach((protocol, bytes) -> totalTraffic.merge(protocol, bytes, PeerBytes::add));
  }

  Map<String, ClusterStatus.Traffic> summarizeTraffic() {
    var summary = new TreeMap<String, ClusterStatus.Traffic>();
    totalTraffic.forEach(
        (protocol, total) ->
            summary.put(
                protocol,
                new ClusterStatus.Traffic(
                    total.totalBytes(),
                    total.crossZoneBytes(),
                    sumTrafficRates(protocol, PeerBytes::totalBytes),
                    sumTrafficRates(protocol, PeerBytes::crossZoneBytes))));
    return summary;
  }

  void removeIf(Predicate<Incarnation> isObsolete) {
    workers.keySet().stream().filter(isObsolete).toList().forEach(this::remove);
  }

  Collection<WorkerReport> getWorkerReports() {
    return workers.values();
  }

  Map<Incarnation, WorkerReport> getReportsByWorker() {
    return Collections.unmodifiableMap(workers);
  }

  /** Returns the workers on which inputs waited for the CPU during most of the latest interval. */
  List<NodeId> listOverloadedWorkers() {
    return workers.entrySet().stream()
        .filter(entry -> entry.getValue().showsSaturation())
        .map(entry -> entry.getKey().node())
        .sorted()
        .toList();
  }

  @Nullable WorkerReport getWorkerReport(Incarnation worker) {
    return workers.get(worker);
  }

  /** Returns the fraction of the worker's cores that serving took, or 0 without a report. */
  double getWorkerLoad(Incarnation worker) {
    WorkerReport report = workers.get(worker);
    return report == null
        ? 0
        : (double) report.cpuTime().servingNanos()
            / Math.max(1, report.intervalNanos() * report.coreCount());
  }

  /** Returns what the route's owner said about the task, or null if it has not reported it yet. */
  @Nullable TaskReport getTaskReport(Route route) {
    return tasks.get(new Placement(route.task(), route.owner()));
  }

  /** Returns the fraction of a core that the task last used, even if its owner has failed since. */
  double getTaskLoad(TaskId task) {
    return taskLoads.getOrDefault(task, 0.0);
  }

  long getDiscardedRecords() {
    return discardedRecords;
  }

  /**
   * Like {@link #getTaskReport}, but just after a migration it returns the previous owner's report.
   */
  @Nullable TaskReport getLatestTaskReport(Route route) {
    TaskReport report = getTaskReport(route);
    return report == null && isArriving(route) ? latestByTask.get(route.task()) : report;
  }

  /** Returns whether the task has moved to the route's owner, and has not run there yet. */
  boolean isArriving(Route route) {
    return route.owner().equals(migrationTargets.get(route.task()));
  }

  void recordMigration(TaskId task, Incarnation target) {
    migrationTargets.put(task, target);
  }

  long getThrottledBatches() {
    return throttledBatches;
  }

  private double sumTrafficRates(String protocol, ToLongFunction<PeerBytes> byteCount) {
    double rate = 0;
    for (Map.Entry<Incarnation, WorkerReport> worker : workers.entrySet()) {
      PeerBytes bytes = latestTraffic.getOrDefault(worker.getKey(), Map.of()).get(protocol);
      long intervalNanos = worker.getValue().intervalNanos(); // 0 during a warm-up.
      if (bytes != null && intervalNanos > 0) {
        rate += byteCount.applyAsLong(bytes) * 1e9 / intervalNanos;
      }
    }
    return rate;
  }

  private void remove(Incarnation worker) {
    latestTraffic.remove(worker);
    WorkerReport report = workers.remove(worker);
    if (report != null) {
      report.tasks().forEach(task -> tasks.remove(new Placement(task.task(), worker)));
    }
  }
}
