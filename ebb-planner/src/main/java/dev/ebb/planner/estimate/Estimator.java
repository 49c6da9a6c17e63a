package dev.ebb.planner.estimate;

import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.control.TaskReport;
import dev.ebb.cluster.metadata.Deployment;
import dev.ebb.planner.ClusterSnapshot;
import dev.ebb.planner.CostModel;
import dev.ebb.planner.CostTerm;
import dev.ebb.planner.Numerics;
import dev.ebb.planner.Tuning;
import dev.ebb.planner.Usage;
import dev.ebb.planner.WorkerSlot;
import dev.ebb.planner.model.Bin;
import dev.ebb.planner.model.LoadModel;
import dev.ebb.planner.model.Placement;
import dev.ebb.planner.model.TaskProfile;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Turns the workers' reports into an {@link Estimate}. */
public final class Estimator {
  /** A chain that executes less per second does not show how its tasks differ. */
  private static final double NEGLIGIBLE_NANOS = 1e7;

  private final List<Deployment.ChainDescriptor> chains;
  private final CostEstimator costEstimator;
  private final TrafficStatistics traffic;

  /** By chain and shard. */
  private final List<List<TaskStatistics>> tasks;

  private final Map<NodeId, MachineStatistics> machines = new HashMap<>();
  private final Map<NodeId, Estimate.Measurement> measurements = new HashMap<>();

  private final SpeedEstimator speedEstimator = new SpeedEstimator();
  private final NoiseEstimator noiseEstimator = new NoiseEstimator();
  private final TargetLoadEstimator targetLoad = new TargetLoadEstimator();

  private CostModel costs;
  private boolean isBacklogged;
  private double orphanSeconds;

  /** Creates an estimator that continues from an earlier leader's {@code recordedCosts}. */
  public Estimator(
      Deployment deployment, Set<CostTerm> omittedTerms, Map<String, Double> recordedCosts) {
    chains = deployment.chains();
    costEstimator = new CostEstimator(omittedTerms, recordedCosts);
    traffic = new TrafficStatistics(chains);
    tasks =
        chains.stream()
            .map(chain -> Stream.generate(TaskStatistics::new).limit(chain.shardCount()).toList())
            .toList();
    costs = costEstimator.fitCosts(traffic.listExecutionNanos());
  }

  /** Learns from {@code arrivals}, which are those of the last {@code elapsedSeconds}. */
  public void addObservations(
      List<Observation> arrivals,
      double elapsedSeconds,
      ClusterSnapshot snapshot,
      Duration flushInterval,
      Duration latencyLimit) {
    updateMachines(arrivals, elapsedSeconds);
    List<Observation> observations = discountMoves(arrivals, snapshot);
    restartSlowMachines();
    speedEstimator.addObservations(observations, observation -> getMachine(observation.node()));
    updateTasks(observations);
    orphanSeconds = hasOrphans(snapshot) ? orphanSeconds + elapsedSeconds : 0;

    traffic.decayWeights(Numerics.computeDecay(elapsedSeconds, Tuning.TRANSIENT_SECONDS));
    observations.forEach(
        observation -> traffic.addObservation(observation, getMachine(observation.node())));
    double[] offeredRates = sumByChain(TaskStatistics::getOfferedRate);
    for (int chain = 0; chain < offeredRates.length; chain++) {
      traffic.addIngress(chain, elapsedSeconds * offeredRates[chain]);
    }
    List<Double> executionNanos = traffic.listExecutionNanos();
    updateWork(observations, executionNanos, elapsedSeconds);
    costEstimator.advanceTime(elapsedSeconds);
    costs = costEstimator.fitCosts(executionNanos);
    Placement placement = createPlacement(snapshot, flushInterval);
    observations.forEach(observation -> explainLoad(observation, placement));

    machines.values().forEach(machine -> machine.updateResidual(costs, elapsedSeconds));
    updateTargetLoad(observations, placement, elapsedSeconds, latencyLimit);
    Set<NodeId> nodes =
        snapshot.workers().stream().map(WorkerSlot::node).collect(Collectors.toSet());
    machines.keySet().retainAll(nodes);
    measurements.keySet().retainAll(nodes);
  }

  public Estimate createEstimate(long nowNanos, ClusterSnapshot snapshot, Duration flushInterval) {
    Placement placement = createPlacement(snapshot, flushInterval);
    // A failover distorts the rates briefly, but a task can wait for its log without end.
    boolean isFailingOver = hasOrphans(snapshot) && orphanSeconds <= Tuning.TRANSIENT_SECONDS;
    return new Estimate(
        placement,
        Map.copyOf(measurements),
        isFailingOver ? null : estimateDemand(nowNanos, snapshot, placement));
  }

  /**
   * Returns {@code estimate} with the execution that each chain has measured beyond what {@code
   * rate} explains: that of timers, of bursts, or of an input whose share of the rate has risen.
   */
  public Estimate includeMeasuredWork(Estimate estimate, double rate) {
    Placement placement = estimate.placement();
    LoadModel model = placement.getModel().withRate(rate);
    double[] extraNanos = sumByChain(TaskStatistics::computeExecutionNanos);
    Arrays.setAll(
        extraNanos, chain -> Math.max(0, extraNanos[chain] - model.predictExecutionNanos(chain)));
    return new Estimate(
        placement.copyWithModel(placement.getModel().withExtraNanos(extraNanos)),
        estimate.measurements(),
        estimate.demand());
  }

  /** Returns whether outputs have lately been late for lack of CPU time. */
  public boolean hasBeenLate() {
    return targetLoad.hasBeenLate();
  }

  /** Returns the target load that the variation of the loads suggests. */
  public double computeNoiseLimit() {
    return noiseEstimator.computeMaxLoad();
  }

  private void updateMachines(List<Observation> observations, double elapsedSeconds) {
    noiseEstimator.advanceTime(elapsedSeconds);
    for (Observation observation : observations) {
      MachineStatistics machine = getMachine(observation.node());
      Observation previous = machine.findCurrent(observation.arrivalNanos());
      machine.addObservation(
          observation,
          observation.report().tasks().stream()
              .anyMatch(task -> getTask(task.task()).hasOtherReporter(observation.node())));
      if (previous != null && machine.getSecondsSinceMove() > Tuning.TRANSIENT_SECONDS) {
        noiseEstimator.addChange(previous, observation);
      }
    }
  }

  /** The load of a move ends with it, so it must not pass for a cost of the records. */
  private List<Observation> discountMoves(
      List<Observation> observations, ClusterSnapshot snapshot) {
    Set<NodeId> targets = new HashSet<>(snapshot.migrations().values());
    return observations.stream()
        .map(
            each ->
                targets.contains(each.node()) || getMachine(each.node()).isSettling()
                    ? each.scaleWeight(Tuning.SETTLING_WEIGHT)
                    : each)
        .toList();
  }

  private void restartSlowMachines() {
    if (!areManyWorkersSaturated()) {
      machines.forEach(
          (node, machine) -> {
            if (machine.isSlow()) {
              machine.restartMeans();
            }
          });
    }
  }

  private void updateTasks(List<Observation> observations) {
    // A producer that one worker delays may fall behind on all its partitions.
    boolean isSaturated = isAnyWorkerSaturated();
    isBacklogged = observations.stream().anyMatch(Observation::isBacklogged);
    for (Observation observation : observations) {
      double coreSpeed = getMachine(observation.node()).getCoreSpeed();
      for (TaskReport report : observation.report().tasks()) {
        if (report.phase() != TaskReport.Phase.RECOVERING) {
          TaskStatistics task = getTask(report.task());
          task.addReport(observation, report, isSaturated, isBacklogged);
          task.addExecution(observation, report, coreSpeed * observation.getCpuNanos(report));
        }
      }
    }
  }

  /** A task that lags executes as much as it gets of the CPU, which is less than it needs. */
  private void updateWork(
      List<Observation> observations, List<Double> executionNanos, double elapsedSeconds) {
    var workNanos = new HashMap<TaskId, Double>();
    for (Observation observation : observations) {
      double slowdown = speedEstimator.getLatestSlowdown(observation.node());
      for (TaskReport report : observation.report().tasks()) {
        TaskStatistics task = getTask(report.task());
        double recordNanos = task.computeRecordNanos(executionNanos.get(report.task().chain()));
        task.updateQueueDelay(recordNanos, observation.getSeconds());
        if (observation.isRepresentative()
            && !getMachine(observation.node()).isAbsorbingArrivals()) {
          workNanos.put(
              report.task(),
              task.isLagging() && observation.isSaturated() && task.getArrivalRate() > 0
                  ? task.computeCatchUpNanos(recordNanos)
                  : observation.getCpuNanos(report) / slowdown / observation.getSeconds());
        }
      }
    }
    // If a key has become hot, the earlier shares of its whole chain are obsolete.
    workNanos.entrySet().stream()
        .filter(
            work ->
                work.getValue()
                    > Math.max(
                        Numerics.NANOS_PER_SECOND,
                        Tuning.MAX_GROWTH * getTask(work.getKey()).computeWorkNanos()))
        .map(work -> work.getKey().chain())
        .collect(Collectors.toSet())
        .forEach(chain -> tasks.get(chain).forEach(TaskStatistics::forgetWork));
    workNanos.forEach((task, nanos) -> getTask(task).addWork(nanos, elapsedSeconds));
  }

  /**
   * Compares a worker's load with the prediction for the records that it processed. Unlike its
   * tasks' arrival rates, those explain the load during an overload too.
   */
  private void explainLoad(Observation observation, Placement placement) {
    Bin bin = placement.findBin(observation.node());
    if (bin == null) {
      return;
    }
    LoadModel model = placement.getModel();
    double[] shares = new double[chains.size()];
    for (TaskReport task : observation.report().tasks()) {
      int chain = task.task().chain();
      double chainRecords =
          observation.getSeconds() * model.getRate() * model.getChains().get(chain).relativeRate();
      shares[chain] =
          Math.min(
              1,
              shares[chain]
                  + Numerics.divideOrZero((double) task.processedRecords(), chainRecords));
    }
    MachineStatistics machine = getMachine(observation.node());
    // Costly records and timers move with their task, so they must not count for the machine.
    double executionNanos =
        observation.report().tasks().stream().mapToDouble(observation::getCpuNanos).sum()
            / observation.getSeconds();
    Usage usage =
        placement
            .predictUsage(bin, shares)
            .withExecutionNanos(
                executionNanos / speedEstimator.getLatestSlowdown(observation.node()));
    measurements.put(
        observation.node(),
        new Estimate.Measurement(
            observation.getLoad(),
            observation.getCompilerLoad(),
            observation.isSaturated(),
            usage));
    // The model cannot explain the backlog that a worker clears while nothing arrives.
    if (observation.isSaturated() && model.getRate() == 0) {
      return;
    }
    double speed = bin.getMachine().speed();
    costEstimator.addSample(usage, speed, observation.getLoad(), machine.getFitWeight(observation));
    machine.addLoad(observation, usage, costs.computeLoad(usage) / speed);
  }

  private void updateTargetLoad(
      List<Observation> observations,
      Placement placement,
      double elapsedSeconds,
      Duration latencyLimit) {
    for (Observation observation : observations) {
      observation
          .report()
          .traces()
          .traces()
          .forEach(trace -> targetLoad.addTrace(trace, latencyLimit));
      targetLoad.addSaturation(
          observation.getLoad() > Tuning.MAX_LOAD ? 1 : observation.getSaturatedFraction());
    }
    double[] loads =
        placement.getBins().stream().mapToDouble(placement::predictLoad).sorted().toArray();
    double upperLoad = Arrays.stream(loads).skip(loads.length / 2).average().orElse(0);
    targetLoad.advanceTime(elapsedSeconds, upperLoad, computeNoiseLimit());
  }

  private @Nullable Demand estimateDemand(
      long nowNanos, ClusterSnapshot snapshot, Placement placement) {
    boolean isThrottled = hasOrphans(snapshot);
    for (NodeId owner : new HashSet<>(snapshot.placement().values())) {
      Observation observation = getMachine(owner).findCurrent(nowNanos);
      if (observation == null) {
        return null;
      }
      isThrottled |= getMachine(owner).isThrottling() || !observation.isRepresentative();
    }
    double rate = placement.getModel().getRate();
    double admittedRate = sumOverTasks(TaskStatistics::getAdmittedRate);
    boolean isSaturated = isAnyWorkerSaturated();
    // While the others have room, the backlog of a slow worker calls for moves only. That of a move
    // ends by itself.
    boolean hasRoom =
        !areManyWorkers(MachineStatistics::isSaturatedByLoad)
            && placement.predictMeanLoad() < Tuning.MAX_LOAD;
    if (!isSaturated || hasRoom) {
      return new Demand(rate, admittedRate, 0, 0, isSaturated, isThrottled);
    }
    double queuedRecords = traffic.convertToIngress(sumByChain(TaskStatistics::countQueuedRecords));
    double saturatedSeconds =
        machines.values().stream()
            .mapToDouble(MachineStatistics::getSaturatedSeconds)
            .max()
            .orElseThrow();
    // After large batches, the tasks' queues show the growth before the timestamps do.
    double backlogGrowth =
        Math.max(
            queuedRecords / saturatedSeconds,
            sumOverTasks(task -> task.getOfferedRate() - task.getAdmittedRate()));
    return new Demand(
        rate,
        admittedRate,
        sumOverTasks(TaskStatistics::countWaitingRecords) + queuedRecords,
        // The growth that cold code causes ends before further workers could help.
        Estimate.isCompiling(measurements.values()) ? 0 : backlogGrowth,
        isSaturated,
        isThrottled);
  }

  /** Saturated workers are offered at least what they process, unless they are catching up. */
  private double estimateRate() {
    double offeredRate = sumOverTasks(TaskStatistics::getOfferedRate);
    return isOverloaded() && !isCatchingUp()
        ? Math.max(
            offeredRate, traffic.convertToIngress(sumByChain(TaskStatistics::getProcessedRate)))
        : offeredRate;
  }

  private Placement createPlacement(ClusterSnapshot snapshot, Duration flushInterval) {
    // A worker that has fallen behind the others also needs room to catch up.
    boolean isFewSaturated = !areManyWorkersSaturated();
    return new Placement(
        new LoadModel(
            costs,
            traffic.listProfiles(),
            flushInterval,
            targetLoad.computeTargetLoad(computeNoiseLimit()),
            estimateRate()),
        listTaskProfiles(snapshot),
        snapshot.workers().stream()
            .map(
                slot ->
                    getMachine(slot.node())
                        .toMachine(
                            slot,
                            isFewSaturated && getMachine(slot.node()).isSlow()
                                ? 2 * Tuning.LOAD_TOLERANCE
                                : 0))
            .toList(),
        TaskProfile::location);
  }

  private List<TaskProfile> listTaskProfiles(ClusterSnapshot snapshot) {
    var profiles = new ArrayList<TaskProfile>();
    for (int chain = 0; chain < chains.size(); chain++) {
      List<TaskStatistics> shards = tasks.get(chain);
      double[] shares = computeShares(chain);
      for (int shard = 0; shard < shards.size(); shard++) {
        var id = new TaskId(chain, shard);
        TaskStatistics task = shards.get(shard);
        NodeId location =
            (snapshot.migrations().containsKey(id) ? snapshot.migrations() : snapshot.placement())
                .get(id);
        profiles.add(
            new TaskProfile(
                id,
                profiles.size(),
                shares[shard],
                task.getFootprint(),
                location,
                snapshot.standbys().get(id),
                task.getCachedBytes(),
                snapshot.migrations().containsKey(id) ? 0 : task.getSecondsSinceMove()));
      }
    }
    return profiles;
  }

  /** Returns each shard's share of the work of {@code chain}. An idle chain has equal shares. */
  private double[] computeShares(int chain) {
    List<TaskStatistics> shards = tasks.get(chain);
    double[] nanos =
        shards.stream()
            .mapToDouble(task -> task.computeWorkNanos() + NEGLIGIBLE_NANOS / shards.size())
            .toArray();
    double totalNanos = Arrays.stream(nanos).sum();
    return Arrays.stream(nanos).map(each -> each / totalNanos).toArray();
  }

  private double sumOverTasks(ToDoubleFunction<TaskStatistics> metric) {
    return tasks.stream().flatMap(List::stream).mapToDouble(metric).sum();
  }

  private double[] sumByChain(ToDoubleFunction<TaskStatistics> metric) {
    return tasks.stream()
        .mapToDouble(shards -> shards.stream().mapToDouble(metric).sum())
        .toArray();
  }

  private boolean hasOrphans(ClusterSnapshot snapshot) {
    return snapshot.placement().size() < tasks.stream().mapToInt(List::size).sum();
  }

  private TaskStatistics getTask(TaskId id) {
    return tasks.get(id.chain()).get(id.shard());
  }

  /** If few workers are saturated, their machines have changed. If many are, the load has. */
  private boolean areManyWorkersSaturated() {
    return areManyWorkers(MachineStatistics::isSaturated);
  }

  private boolean areManyWorkers(Predicate<MachineStatistics> condition) {
    return machines.values().stream().filter(condition).count() >= Math.sqrt(machines.size());
  }

  private boolean isCatchingUp() {
    return Demand.isCatchingUp(
        sumOverTasks(TaskStatistics::getOfferedRate),
        sumOverTasks(TaskStatistics::getAdmittedRate));
  }

  private boolean isOverloaded() {
    return isBacklogged || isAnyWorkerSaturated();
  }

  private boolean isAnyWorkerSaturated() {
    return machines.values().stream().anyMatch(MachineStatistics::isSaturated);
  }

  private MachineStatistics getMachine(NodeId node) {
    return machines.computeIfAbsent(node, _ -> new MachineStatistics());
  }
}
