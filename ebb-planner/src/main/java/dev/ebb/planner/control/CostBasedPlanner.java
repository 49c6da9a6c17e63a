package dev.ebb.planner.control;

import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.control.WorkerReport;
import dev.ebb.cluster.metadata.Deployment;
import dev.ebb.planner.CapacityEstimate;
import dev.ebb.planner.ClusterSnapshot;
import dev.ebb.planner.CostTerm;
import dev.ebb.planner.Numerics;
import dev.ebb.planner.Plan;
import dev.ebb.planner.Planner;
import dev.ebb.planner.ScalingPolicy;
import dev.ebb.planner.Tuning;
import dev.ebb.planner.WorkerSlot;
import dev.ebb.planner.estimate.Demand;
import dev.ebb.planner.estimate.Estimate;
import dev.ebb.planner.estimate.Estimator;
import dev.ebb.planner.estimate.Observation;
import dev.ebb.planner.forecast.BurstForecaster;
import dev.ebb.planner.forecast.Forecast;
import dev.ebb.planner.forecast.Forecaster;
import dev.ebb.planner.forecast.LeadTime;
import dev.ebb.planner.model.Placement;
import dev.ebb.planner.optimize.Optimizer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Ebb's planner, in three steps: estimate, forecast, optimize. The same sequence of calls gives the
 * same plans.
 */
public final class CostBasedPlanner implements Planner {
  private final Deployment deployment;
  private final Set<CostTerm> omittedTerms;
  private final List<Observation> observations = new ArrayList<>();
  private final Forecaster forecaster = new Forecaster();
  private final BurstForecaster burstForecaster = new BurstForecaster();
  private final LeadTime leadTime = new LeadTime();
  private final Optimizer optimizer = new Optimizer();
  private final FlushInterval interval = new FlushInterval();
  private final Explainer explainer = new Explainer();
  private final DecisionLog decisionLog = new DecisionLog();
  private @Nullable Estimator estimator;
  private @Nullable Placement intendedPlacement;
  private long lastRoundNanos;
  private double busySeconds;

  public CostBasedPlanner(Deployment deployment) {
    this(deployment, Set.of());
  }

  /** Creates a planner whose model lacks {@code omittedTerms}, to measure what they gain. */
  public CostBasedPlanner(Deployment deployment, Set<CostTerm> omittedTerms) {
    this.deployment = deployment;
    this.omittedTerms = omittedTerms;
  }

  @Override
  public void observe(NodeId worker, long nowNanos, WorkerReport report) {
    if (report.intervalNanos() > 0) {
      observations.add(Observation.of(worker, nowNanos, report));
    }
  }

  @Override
  public Plan plan(long nowNanos, ClusterSnapshot snapshot, ScalingPolicy policy) {
    if (estimator == null) {
      estimator = new Estimator(deployment, omittedTerms, snapshot.recordedCosts());
      lastRoundNanos = nowNanos;
    }
    Duration flushInterval =
        interval.computeInterval(
            deployment.layout(), policy.latencyLimit(), snapshot.workers().size());
    double leadSeconds = leadTime.computeSeconds(policy.provisioningDelay());
    double elapsedSeconds = startRound(nowNanos);

    if (elapsedSeconds > 0) {
      estimator.addObservations(
          observations, elapsedSeconds, snapshot, flushInterval, policy.latencyLimit());
      observations.clear();
    }
    Estimate estimate = estimator.createEstimate(nowNanos, snapshot, flushInterval);
    Demand demand = estimate.demand();

    double nowSeconds = Numerics.toSeconds(nowNanos);
    if (elapsedSeconds > 0 && demand != null) {
      forecaster.addSample(nowSeconds, demand, snapshot.rateHistory());
      interval.addExecutionLoad(
          Numerics.divideOrZero(estimate.sumExecution(), estimate.placement().sumSpeeds()),
          elapsedSeconds);
      burstForecaster.addSample(
          nowSeconds,
          elapsedSeconds,
          estimate.computeSaturatedFraction(),
          estimate.sumExecution(),
          demand.admittedRate());
    }
    double maxRate = estimate.placement().computeMaxRate();
    Forecast forecast = forecaster.createForecast(leadSeconds).limitRate(maxRate);
    double presentRate = Math.min(forecast.currentRate(), maxRate);
    if (!forecaster.isCatchingUp()) {
      estimate = estimator.includeMeasuredWork(estimate, presentRate);
    }
    boolean hasHotTask = estimate.placement().copyAtRate(presentRate).hasHotTask();
    boolean mayScaleIn =
        demand != null
            && !forecaster.mayStartRising()
            && !forecaster.isCatchingUp()
            && (hasHotTask || !(demand.isThrottled() || demand.isSaturated()));
    boolean isInformed = demand != null && forecaster.hasEnoughSamples();

    Placement present = estimate.placement();
    if (demand != null && demand.isSaturated() && present.getModel().getRate() < presentRate) {
      // A saturated worker delays the producers, whose records are still to come.
      present = present.copyAtRate(presentRate);
    }
    busySeconds = estimate.computeMedianLoad() > Tuning.MAX_LOAD ? busySeconds + elapsedSeconds : 0;
    boolean isOverloaded =
        demand != null
            && !hasHotTask
            && (demand.backlogRecords() > 0 || Math.round(busySeconds) >= Tuning.TRANSIENT_SECONDS);
    int minCount = Math.max(policy.minWorkers(), countPermanentWorkers(snapshot));
    Optimizer.Solution solution =
        optimizer.solveProblem(
            new Optimizer.Problem(
                present,
                estimate.measurements(),
                forecast,
                burstForecaster.createOutlook(nowSeconds, leadSeconds),
                snapshot,
                minCount,
                Math.max(minCount, policy.maxWorkers()),
                mayScaleIn,
                estimate.isCompiling(),
                isOverloaded,
                estimator.hasBeenLate(),
                leadSeconds,
                isInformed ? elapsedSeconds : 0));
    intendedPlacement = isInformed ? solution.placement() : null;

    Map<TaskId, NodeId> intendedOwners = solution.placement().listOwners();
    leadTime.addRound(snapshot, intendedOwners, isInformed ? elapsedSeconds : 0);
    var plan =
        new Plan(
            solution.workerCount(),
            intendedOwners,
            snapshot.listActiveWorkers().stream()
                .map(WorkerSlot::node)
                .filter(node -> solution.placement().findBin(node) == null)
                .toList(),
            flushInterval,
            explainer.describeCount(solution, estimate, forecast, policy, isInformed),
            Explainer.createExplanation(
                estimate,
                forecast,
                forecaster.getPatternPeriodSeconds(),
                solution.placement(),
                isInformed));
    if (isInformed) {
      decisionLog.addPlan(plan, forecast, leadSeconds, estimator.computeNoiseLimit());
    }
    return plan;
  }

  @Override
  public Optional<CapacityEstimate> estimateCapacity(double rate) {
    return Optional.ofNullable(intendedPlacement)
        .filter(placement -> placement.countBins() > 0 && placement.getModel().getRate() > 0)
        .map(placement -> Explainer.estimateCapacity(placement, rate));
  }

  /**
   * Returns the seconds that a new round of reports covers, or 0 for a call between two rounds, as
   * after a failure.
   */
  private double startRound(long nowNanos) {
    double elapsedSeconds = Numerics.toSeconds(nowNanos - lastRoundNanos);
    if (Math.round(elapsedSeconds) == 0) {
      return 0;
    }
    lastRoundNanos = nowNanos;
    return Math.min(elapsedSeconds, Tuning.TRANSIENT_SECONDS);
  }

  private static int countPermanentWorkers(ClusterSnapshot snapshot) {
    return (int) snapshot.listActiveWorkers().stream().filter(slot -> !slot.isReleasable()).count();
  }
}
