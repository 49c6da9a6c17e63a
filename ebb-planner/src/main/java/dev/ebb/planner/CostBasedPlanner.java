package dev.ebb.planner;

import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.control.TaskReport;
import dev.ebb.cluster.control.WorkerReport;
import dev.ebb.cluster.metadata.Deployment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the worker count and the placement of tasks from the workers' reports. The same sequence
 * of calls gives the same plans. Not thread-safe.
 */
public final class CostBasedPlanner implements Planner {
  /** Calls to {@link #plan} that follow a sample more closely than this do not take another. */
  private static final double MIN_SAMPLE_INTERVAL_SECONDS = 0.75;

  /** The time after a catch-up during which the cluster does not scale in. */
  private static final double CATCH_UP_COOLDOWN_SECONDS = 3;

  private final Deployment deployment;
  private final ClusterStatistics statistics;
  private final PlacementPlanner placementPlanner;
  private final DemandForecaster demand = new DemandForecaster();
  private final UtilizationController utilization = new UtilizationController();
  private final WorkerCountController workerCount = new WorkerCountController();

  private @Nullable Long startNanos;
  private double lastSampleSeconds = -1;
  private double lastCatchUpSeconds;
  private CostModel costs;

  /** What the latest sample calls for, or null if reports are missing. */
  private @Nullable Requirement requirement;

  public CostBasedPlanner(Deployment deployment) {
    this(deployment, Set.of());
  }

  /** Creates a planner whose model lacks {@code omittedTerms}, to measure what they gain. */
  public CostBasedPlanner(Deployment deployment, Set<CostTerm> omittedTerms) {
    this.deployment = deployment;
    statistics = new ClusterStatistics(deployment, omittedTerms);
    placementPlanner = new PlacementPlanner(statistics);
    costs = statistics.fitCosts();
  }

  @Override
  public void observe(NodeId worker, long nowNanos, WorkerReport report) {
    report.tasks().forEach(task -> checkTask(worker, task));
    if (report.intervalNanos() > 0) {
      statistics.recordReport(worker, nowNanos, report);
    }
  }

  @Override
  public Plan plan(long nowNanos, ClusterSnapshot snapshot, ScalingPolicy policy) {
    if (startNanos == null) {
      startNanos = nowNanos;
    }
    double nowSeconds = Rates.toSeconds(nowNanos - startNanos);
    statistics.updateMembers(snapshot);
    List<TaskProfile> tasks = statistics.listTasks();
    if (nowSeconds - lastSampleSeconds >= MIN_SAMPLE_INTERVAL_SECONDS) {
      processSample(nowSeconds, statistics.takeSample(nowNanos, snapshot), snapshot, policy, tasks);
    }
    List<WorkerSlot> activeWorkers = snapshot.listActiveWorkers();
    if (!demand.hasEnoughSamples()) {
      workerCount.clampCount(
          activeWorkers.size() + snapshot.startingWorkerCount(), Integer.MAX_VALUE);
    }
    int permanentCount = (int) activeWorkers.stream().filter(slot -> !slot.isReleasable()).count();
    workerCount.clampCount(
        Math.max(policy.minWorkers(), permanentCount),
        Math.max(policy.maxWorkers(), permanentCount));

    List<NodeId> workersToRelease =
        placementPlanner.selectWorkersToRelease(snapshot, tasks, workerCount.getCount());
    Placement placement =
        placementPlanner.planPlacement(
            new PlacementPlanner.Request(
                nowSeconds,
                snapshot,
                activeWorkers.stream()
                    .filter(slot -> !workersToRelease.contains(slot.node()))
                    .toList(),
                tasks,
                createModel(demand.estimateCurrentRate(), policy),
                utilization.getTarget(),
                requirement != null));
    return new Plan(
        workerCount.getCount(),
        placement.getOwners(),
        workersToRelease,
        LatencyBudget.computeFlushInterval(deployment, policy.latencyLimit()),
        describeCount(policy),
        createExplanation(placement));
  }

  private Explanation createExplanation(Placement placement) {
    var workers = new ArrayList<Explanation.WorkerLoad>();
    placement
        .predictLoads()
        .forEach(
            (node, load) ->
                workers.add(
                    new Explanation.WorkerLoad(
                        node.value(), statistics.getWorker(node).getLoad(), load)));
    double inputRate = demand.estimateCurrentRate();
    return new Explanation(
        inputRate,
        requirement == null ? inputRate : requirement.rate(),
        utilization.getTarget(),
        costs,
        workers);
  }

  /** Advances the estimators and controllers. Without a {@code sample}, they keep their outputs. */
  private void processSample(
      double nowSeconds,
      @Nullable ClusterSample sample,
      ClusterSnapshot snapshot,
      ScalingPolicy policy,
      List<TaskProfile> tasks) {
    double elapsedSeconds = nowSeconds - lastSampleSeconds;
    lastSampleSeconds = nowSeconds;
    statistics.advanceTime(elapsedSeconds);
    costs = statistics.fitCosts();
    requirement = null;
    if (sample == null || sample.isCatchingUp()) {
      lastCatchUpSeconds = nowSeconds;
    }
    if (sample == null) {
      return;
    }
    demand.addSample(nowSeconds, sample);
    if (!demand.hasEnoughSamples()) {
      return;
    }
    boolean isMigrating = snapshot.migrationsInProgress() > 0;
    if (!isMigrating) {
      Placement actual =
          placementPlanner.createPlacement(
              createModel(sample.ingressRate(), policy), snapshot.workers());
      actual.addOwnedTasks(tasks, snapshot.placement());
      statistics.updateResidualLoads(actual.predictLoads(), elapsedSeconds);
    }
    boolean isSteady =
        !isMigrating
            && !sample.isColdStart()
            && nowSeconds - lastCatchUpSeconds >= CATCH_UP_COOLDOWN_SECONDS;
    if (isSteady && snapshot.startingWorkerCount() == 0) {
      utilization.updateTarget(sample, policy.latencyLimit(), elapsedSeconds);
    }
    double horizonSeconds =
        Rates.toSeconds(policy.provisioningDelay()) + WorkerStatistics.WARM_UP_SECONDS;
    requirement =
        Requirement.compute(
            demand.forecastRate(horizonSeconds),
            utilization.getTarget(),
            rate -> new Packer(createModel(rate, policy), tasks, snapshot.workers()));
    workerCount.updateCount(nowSeconds, requirement, isSteady);
  }

  private LoadModel createModel(double ingressRate, ScalingPolicy policy) {
    Duration flushInterval = LatencyBudget.computeFlushInterval(deployment, policy.latencyLimit());
    return new LoadModel(costs, statistics.projectTraffic(ingressRate, flushInterval));
  }

  private String describeCount(ScalingPolicy policy) {
    if (requirement == null) {
      return "waiting for reports";
    }
    int count = workerCount.getCount();
    String constraint = "";
    if (policy.minWorkers() == policy.maxWorkers()) {
      constraint = "; the count is fixed";
    } else if (requirement.sustainableRate() < requirement.rate()) {
      constraint = "; more workers would add more messaging than capacity";
    } else if (requirement.count() > policy.maxWorkers()) {
      constraint = "; limited by the maximum";
    } else if (requirement.count() < count) {
      constraint = count == policy.minWorkers() ? "; held at the minimum" : "; not scaling in yet";
    }
    return String.format(
        Locale.ROOT,
        "%,.0f records/s need %d %s at %.0f%% load%s",
        requirement.sustainableRate(),
        requirement.count(),
        requirement.count() == 1 ? "worker" : "workers",
        100 * utilization.getTarget(),
        constraint);
  }

  private void checkTask(NodeId worker, TaskReport report) {
    List<Deployment.ChainDescriptor> chains = deployment.chains();
    TaskId task = report.task();
    if (task.chain() < 0
        || task.chain() >= chains.size()
        || task.shard() < 0
        || task.shard() >= chains.get(task.chain()).shardCount()
        || report.sentRecords().size() > chains.size()) {
      throw new IllegalArgumentException(
          "The report of %s from %s does not match the chains of pipeline %s"
              .formatted(task, worker, deployment.pipelineName()));
    }
  }
}
