package dev.ebb.planner;

import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.control.TaskReport;
import dev.ebb.cluster.control.WorkerReport;
import dev.ebb.cluster.metadata.Deployment;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Everything that the planner has learned from reports. */
final class ClusterStatistics {
  private static final double CATCH_UP_BACKLOG_SECONDS = 0.25;
  private static final double BUSY_LOAD = 0.7;

  /** Keeps a few queued records from counting as a long backlog when the cluster is nearly idle. */
  private static final double MIN_PROCESSING_RATE = 1_000;

  private final Deployment deployment;
  private final Map<NodeId, WorkerStatistics> workers = new TreeMap<>();
  private final TaskStatistics tasks;
  private final TrafficStatistics traffic;
  private final CostEstimator costEstimator;
  private @Nullable Map<TaskId, NodeId> previousPlacement;

  ClusterStatistics(Deployment deployment, Set<CostTerm> omittedTerms) {
    costEstimator = new CostEstimator(omittedTerms);
    this.deployment = deployment;
    tasks = new TaskStatistics(deployment);
    traffic = new TrafficStatistics(deployment.chains().size());
  }

  void recordReport(NodeId node, long nowNanos, WorkerReport report) {
    double seconds = Rates.toSeconds(report.intervalNanos());
    WorkerStatistics worker = getWorker(node);
    worker.recordReport(nowNanos, report);
    traffic.recordReport(report, worker);
    double nominalNanos = 0;
    for (TaskReport task : report.tasks()) {
      tasks.recordReport(node, task, seconds);
      nominalNanos += task.processedRecords() * traffic.getExecutionNanos(task.task().chain());
    }
    if (worker.isRepresentative()) {
      worker.updateSpeed(nominalNanos / report.intervalNanos(), seconds);
      if (worker.isWarm()) {
        costEstimator.addSample(report, worker);
      }
    }
  }

  /** Discards the statistics of workers that have left or restarted. */
  void updateMembers(ClusterSnapshot snapshot) {
    workers
        .keySet()
        .retainAll(snapshot.workers().stream().map(WorkerSlot::node).collect(Collectors.toSet()));
    Set<NodeId> owners = new TreeSet<>(snapshot.placement().values());
    if (previousPlacement == null) {
      // These workers ran their tasks under the previous leader.
      owners.forEach(node -> getWorker(node).markWarm());
    } else {
      previousPlacement.forEach(
          (task, owner) -> {
            NodeId newOwner = snapshot.placement().get(task);
            if (newOwner == null && !owners.contains(owner)) {
              workers.remove(owner);
            } else if (newOwner != null && !newOwner.equals(owner)) {
              getWorker(newOwner).recordAdoption();
            }
          });
    }
    previousPlacement = new HashMap<>(snapshot.placement());
  }

  void advanceTime(double elapsedSeconds) {
    traffic.advanceTime(elapsedSeconds);
    costEstimator.advanceTime(elapsedSeconds);
  }

  WorkerStatistics getWorker(NodeId node) {
    return workers.computeIfAbsent(node, _ -> new WorkerStatistics());
  }

  List<TaskProfile> listTasks() {
    return tasks.listProfiles();
  }

  CostModel fitCosts() {
    return costEstimator.fitCosts(
        IntStream.range(0, deployment.chains().size())
            .mapToObj(traffic::getExecutionNanos)
            .toList());
  }

  Traffic projectTraffic(double ingressRate, Duration flushInterval) {
    return traffic.projectTraffic(ingressRate, flushInterval);
  }

  /** Summarizes the current reports, or returns null unless every owner of a task has one. */
  @Nullable ClusterSample takeSample(long nowNanos, ClusterSnapshot snapshot) {
    if (snapshot.placement().isEmpty()
        || snapshot.placement().values().stream()
            .anyMatch(node -> getWorker(node).getCurrentReport(nowNanos) == null)) {
      return null;
    }
    double ingressRate = 0;
    double processingRate = MIN_PROCESSING_RATE;
    long backlog = 0;
    long warmBacklog = 0;
    int latencyP99Ms = 0;
    boolean isThrottled = false;
    boolean isRecovering = snapshot.placement().size() < deployment.listTasks().size();
    for (WorkerStatistics worker : workers.values()) {
      WorkerReport report = worker.getCurrentReport(nowNanos);
      if (report == null) {
        continue;
      }
      isThrottled |= report.throttledBatches() > 0;
      latencyP99Ms = Math.max(latencyP99Ms, worker.isWarm() ? report.latencyP99Ms() : 0);
      double seconds = Rates.toSeconds(report.intervalNanos());
      for (TaskReport task : report.tasks()) {
        ingressRate += task.ingressRecords() / seconds;
        processingRate += task.processedRecords() / seconds;
        isRecovering |= task.phase() == TaskReport.Phase.RECOVERING;
        if (task.phase() == TaskReport.Phase.RUNNING) {
          backlog += task.backlogRecords();
          warmBacklog += worker.isWarm() ? task.backlogRecords() : 0;
        }
      }
    }
    List<WorkerStatistics> warmWorkers =
        workers.values().stream().filter(WorkerStatistics::isWarm).toList();
    boolean isSaturated = workers.values().stream().anyMatch(WorkerStatistics::isSaturated);
    return new ClusterSample(
        ingressRate,
        warmBacklog / processingRate,
        (double) warmWorkers.stream().filter(worker -> worker.getLoad() > BUSY_LOAD).count()
            / workers.size(),
        isThrottled && isSaturated,
        isRecovering
            || isThrottled
            || isSaturated
            || backlog / processingRate > CATCH_UP_BACKLOG_SECONDS,
        warmWorkers.isEmpty() && workers.values().stream().anyMatch(WorkerStatistics::isWarmingUp),
        warmWorkers.stream().mapToDouble(WorkerStatistics::getLoad).max().orElse(0),
        latencyP99Ms);
  }

  /**
   * Updates each warm worker's residual load. The mean error is left to the fit, so that busy time
   * does not cancel what saturated workers have shown.
   */
  void updateResidualLoads(Map<NodeId, Double> predictedLoads, double elapsedSeconds) {
    var errors = new LinkedHashMap<WorkerStatistics, Double>();
    predictedLoads.forEach(
        (node, predictedLoad) -> {
          WorkerStatistics worker = getWorker(node);
          if (worker.isWarm() && worker.isRepresentative()) {
            errors.put(
                worker, worker.getLoad() - Math.min(1, predictedLoad) + worker.getResidualLoad());
          }
        });
    double meanError =
        errors.values().stream().mapToDouble(Double::doubleValue).average().orElse(0);
    errors.forEach((worker, error) -> worker.updateResidualLoad(error - meanError, elapsedSeconds));
  }
}
