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
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Turns the workers' reports into an {@link Estimate}. */
public final class Estimator {
  private final List<Deployment.ChainDescriptor> chains;
  private final CostEstimator costEstimator;
  private final TrafficStatistics traffic;

  /** By chain and shard. */
  private final List<List<TaskStatistics>> tasks;

  private final List<ShardShares> shardShares;
  private final Map<NodeId, MachineStatistics> machines = new HashMap<>();
  private final Map<NodeId, Estimate.Measurement> measurements = new HashMap<>();

  private final ReliefCorrections corrections = new ReliefCorrections();
  private final NoiseEstimator noiseEstimator = new NoiseEstimator();
  private final TargetLoadEstimator targetLoad = new TargetLoadEstimator();

  private CostModel costs;
  private boolean isBacklogged;
  private double orphanSeconds;
  private double secondsSinceOverload = Double.POSITIVE_INFINITY;

  /** Creates an estimator that continues from an earlier leader's {@code recordedCosts}. */
  public Estimator(
      Deployment deployment, Set<CostTerm> omittedTerms, Map<String, Double> recordedCosts) {
    chains = deployment.chains();
    costEstimator = new CostEstimator(omittedTerms, recordedCosts);
    traffic = new TrafficStatistics(chains);
    shardShares = chains.stream().map(chain -> new ShardShares(chain.shardCount())).toList();
    tasks =
        chains.stream()
            .map(chain -> Stream.generate(TaskStatistics::new).limit(chain.shardCount()).toList())
            .toList();
    costs = costEstimator.fitCosts(traffic.listExecutionNanos());
  }

  /** Learns from {@code observations}, which arrived in the last {@code elapsedSeconds}. */
  public void addObservations(
      List<Observation> observations,
      double elapsedSeconds,
      ClusterSnapshot snapshot,
      Duration flushInterval,
      Duration latencyLimit) {
    updateMachines(observations, elapsedSeconds);
    restartSlowMachines();
    updateTasks(observations, elapsedSeconds);
    secondsSinceOverload = isOverloaded() ? 0 : secondsSinceOverload + elapsedSeconds;
    orphanSeconds = hasOrphans(snapshot) ? orphanSeconds + elapsedSeconds : 0;
    updateSpeeds(observations);

    traffic.decayWeights(Numerics.computeDecay(elapsedSeconds, Tuning.TRANSIENT_SECONDS));
    addTraffic(traffic, observations);
    double[] offeredRates = sumByChain(TaskStatistics::getOfferedRate);
    for (int chain = 0; chain < offeredRates.length; chain++) {
      traffic.addIngress(chain, elapsedSeconds * offeredRates[chain]);
    }
    List<Double> executionNanos = traffic.listExecutionNanos();
    for (int chain = 0; chain < chains.size(); chain++) {
      for (TaskStatistics task : tasks.get(chain)) {
        task.updateQueueDelay(executionNanos.get(chain), elapsedSeconds);
      }
    }
    corrections.advanceTime(elapsedSeconds);
    costEstimator.advanceTime(elapsedSeconds);
    costs = costEstimator.fitCosts(executionNanos);
    Placement placement = createPlacement(snapshot, flushInterval);
    double[] extraFractions = computeExtraFractions(placement.getModel());
    observations.forEach(observation -> explainLoad(observation, placement, extraFractions));

    addTraces(observations, placement, flushInterval, latencyLimit);
    targetLoad.advanceTime(elapsedSeconds, noiseEstimator.computeNoise());
    Set<NodeId> nodes =
        snapshot.workers().stream().map(WorkerSlot::node).collect(Collectors.toSet());
    machines.keySet().retainAll(nodes);
    measurements.keySet().retainAll(nodes);
  }

  public Estimate createEstimate(long nowNanos, ClusterSnapshot snapshot, Duration flushInterval) {
    if (!snapshot.urgentMoves().isEmpty()) {
      corrections.addMoves(snapshot.urgentMoves(), createPlacement(snapshot, flushInterval));
    }
    Placement placement = createPlacement(snapshot, flushInterval);
    // A failover distorts the rates briefly, but a task can wait for its log without end.
    boolean isFailingOver = hasOrphans(snapshot) && orphanSeconds <= Tuning.TRANSIENT_SECONDS;
    return new Estimate(
        placement,
        Map.copyOf(measurements),
        isFailingOver ? null : estimateDemand(nowNanos, snapshot, placement),
        noiseEstimator.computeNoise());
  }

  /**
   * Returns {@code estimate} with the execution that each chain has measured beyond what {@code
   * rate} explains: that of timers, of bursts, or of an input whose share of the rate has risen.
   */
  public Estimate includeMeasuredWork(Estimate estimate, double rate) {
    Placement placement = estimate.placement();
    double[] extraFractions = computeExtraFractions(placement.getModel().withRate(rate));
    double[] measuredNanos = sumByChain(TaskStatistics::computeExecutionNanos);
    double[] extraNanos = new double[chains.size()];
    Arrays.setAll(extraNanos, chain -> extraFractions[chain] * measuredNanos[chain]);
    var profiles = new ArrayList<TaskProfile>();
    for (TaskProfile task : placement.getTasks()) {
      // The extra execution is divided among the tasks as measured, and not as records arrive.
      double chainNanos = measuredNanos[task.getChain()];
      double extraFraction = extraFractions[task.getChain()];
      double measuredShare =
          Numerics.divideOrZero(getTask(task.id()).computeExecutionNanos(), chainNanos);
      profiles.add(task.withShare(task.share() + extraFraction * (measuredShare - task.share())));
    }
    return new Estimate(
        new Placement(
            placement.getModel().withExtraNanos(extraNanos),
            profiles,
            placement.getBins().stream().map(Bin::getMachine).toList(),
            TaskProfile::location),
        estimate.measurements(),
        estimate.demand(),
        estimate.noise());
  }

  private void updateMachines(List<Observation> observations, double elapsedSeconds) {
    noiseEstimator.advanceTime(elapsedSeconds);
    for (Observation observation : observations) {
      MachineStatistics machine = getMachine(observation.node());
      Observation previous = machine.findCurrent(observation.arrivalNanos());
      machine.addObservation(observation);
      if (previous != null && machine.getSecondsSinceMove() > Tuning.TRANSIENT_SECONDS) {
        noiseEstimator.addChange(previous, observation);
      }
    }
  }

  private void restartSlowMachines() {
    if (!areManyWorkersSaturated()) {
      machines.forEach(
          (node, machine) -> {
            if (machine.isSaturated()) {
              machine.restartMeans();
              corrections.clearLoad(node);
            }
          });
    }
  }

  private void updateTasks(List<Observation> observations, double elapsedSeconds) {
    // A producer that one worker delays may fall behind on all its partitions.
    boolean isSaturated = isAnyWorkerSaturated();
    isBacklogged = observations.stream().anyMatch(Observation::isBacklogged);
    for (Observation observation : observations) {
      double coreSpeed = getMachine(observation.node()).getCoreSpeed();
      for (TaskReport report : observation.report().tasks()) {
        if (report.phase() != TaskReport.Phase.RECOVERING) {
          TaskStatistics task = getTask(report.task());
          task.addReport(observation, report, isSaturated, isBacklogged);
          task.addExecution(observation, coreSpeed * observation.getCpuNanos(report));
        }
      }
    }
    for (int chain = 0; chain < chains.size(); chain++) {
      if (tasks.get(chain).stream().allMatch(TaskStatistics::hasReport)) {
        double[] rates =
            tasks.get(chain).stream().mapToDouble(TaskStatistics::getArrivalRate).toArray();
        shardShares.get(chain).addRates(rates, elapsedSeconds, isSaturated);
      }
    }
  }

  /** Compares workers within the same second, so that a change of the records' cost cancels out. */
  private void updateSpeeds(List<Observation> observations) {
    var latestTraffic = new TrafficStatistics(chains);
    addTraffic(latestTraffic, observations);
    List<Double> executionNanos = latestTraffic.listExecutionNanos();
    for (Observation observation : observations) {
      double averageNanos =
          observation.report().tasks().stream()
              .mapToDouble(
                  task -> task.processedRecords() * executionNanos.get(task.task().chain()))
              .sum();
      getMachine(observation.node()).updateSpeed(observation, averageNanos);
    }
  }

  private void addTraffic(TrafficStatistics statistics, List<Observation> observations) {
    observations.forEach(
        observation -> statistics.addObservation(observation, getMachine(observation.node())));
  }

  /**
   * Compares a worker's load with the prediction for the records that it processed. Unlike its
   * tasks' arrival rates, those explain the load during an overload too.
   */
  private void explainLoad(Observation observation, Placement placement, double[] extraFractions) {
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
    Usage usage =
        addExtraExecution(placement.predictUsage(bin, shares), observation, extraFractions);
    measurements.put(
        observation.node(),
        new Estimate.Measurement(observation.getLoad(), observation.getCompilerLoad(), usage));
    // The model cannot explain the backlog that a worker clears while nothing arrives.
    if (observation.isSaturated() && model.getRate() == 0) {
      return;
    }
    double speed = bin.getMachine().speed();
    MachineStatistics machine = getMachine(observation.node());
    costEstimator.addSample(usage, speed, observation.getLoad(), machine.getFitWeight(observation));
    machine.addLoad(observation, usage);
  }

  /** Extra execution moves with its task, so it must not count as a cost of the machine. */
  private Usage addExtraExecution(Usage usage, Observation observation, double[] extraFractions) {
    double scale = getMachine(observation.node()).getCoreSpeed() / observation.getSeconds();
    double measuredNanos = 0;
    double extraNanos = 0;
    for (TaskReport task : observation.report().tasks()) {
      double nanos = scale * observation.getCpuNanos(task);
      measuredNanos += nanos;
      extraNanos += nanos * extraFractions[task.task().chain()];
    }
    return usage.withExecutionNanos(
        usage.executionNanos() + Math.clamp(measuredNanos - usage.executionNanos(), 0, extraNanos));
  }

  /** Returns the fraction of each chain's measured execution that exceeds that of {@code model}. */
  private double[] computeExtraFractions(LoadModel model) {
    double[] measuredNanos = sumByChain(TaskStatistics::computeExecutionNanos);
    return IntStream.range(0, chains.size())
        .mapToDouble(
            chain ->
                Numerics.divideOrZero(
                    Math.max(0, measuredNanos[chain] - model.predictExecutionNanos(chain)),
                    measuredNanos[chain]))
        .toArray();
  }

  /** Overloads and moves must not lower the target, which would add workers, and so moves. */
  private void addTraces(
      List<Observation> observations,
      Placement placement,
      Duration flushInterval,
      Duration latencyLimit) {
    var steadyLoads = new HashMap<NodeId, Double>();
    machines.forEach(
        (node, machine) -> {
          Bin bin = placement.findBin(node);
          if (bin != null
              && bin.countTasks() > 1
              && machine.isSteady()
              && placement.predictPlanningLoad(bin) < 1) {
            steadyLoads.put(node, placement.predictPlanningLoad(bin));
          }
        });
    double noise = noiseEstimator.computeNoise();
    observations.stream()
        .flatMap(observation -> observation.report().traces().traces().stream())
        .forEach(
            trace -> targetLoad.addTrace(trace, steadyLoads, noise, flushInterval, latencyLimit));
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
    boolean isSaturated = isAnyWorkerSaturated();
    // While the others have room, the backlog of a slow worker calls for moves only.
    boolean hasRoom =
        !areManyWorkersSaturated()
            && placement.predictMeanLoad() < placement.getModel().getTargetLoad();
    if (!isSaturated || hasRoom) {
      return new Demand(rate, 0, 0, isSaturated, isThrottled);
    }
    double queuedRecords = traffic.convertToIngress(sumByChain(TaskStatistics::countQueuedRecords));
    double saturatedSeconds =
        machines.values().stream()
            .mapToDouble(MachineStatistics::getSaturatedSeconds)
            .max()
            .orElseThrow();
    return new Demand(
        rate,
        sumOverTasks(TaskStatistics::countWaitingRecords) + queuedRecords,
        // After large batches, the tasks' queues show the growth before the timestamps do.
        Math.max(
            queuedRecords / saturatedSeconds,
            sumOverTasks(task -> task.getOfferedRate() - task.getAdmittedRate())),
        isSaturated,
        isThrottled);
  }

  /** Saturated workers are offered at least what they process, whenever they admitted it. */
  private double estimateRate() {
    double offeredRate = sumOverTasks(TaskStatistics::getOfferedRate);
    return isOverloaded()
        ? Math.max(
            offeredRate, traffic.convertToIngress(sumByChain(TaskStatistics::getProcessedRate)))
        : offeredRate;
  }

  private Placement createPlacement(ClusterSnapshot snapshot, Duration flushInterval) {
    return new Placement(
        new LoadModel(
            costs,
            traffic.listProfiles(),
            flushInterval,
            targetLoad.getTargetLoad(),
            estimateRate()),
        listTaskProfiles(snapshot),
        snapshot.workers().stream()
            .map(
                slot ->
                    getMachine(slot.node())
                        .toMachine(slot, costs, corrections.getLoad(slot.node())))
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
            new TaskProfile(id, profiles.size(), shares[shard], task.getStateBytes(), location));
      }
    }
    return profiles;
  }

  /**
   * Returns each shard's share of the work of {@code chain}. Under saturation, a task without a
   * long queue needs at most what it executes, so the rest belongs to the lagging ones. That shows
   * a hot key whose batches are too rare for the arrival rates to show it.
   */
  private double[] computeShares(int chain) {
    List<TaskStatistics> shards = tasks.get(chain);
    double[] shares = new double[shards.size()];
    Arrays.setAll(shares, shardShares.get(chain)::getShare);
    double chainNanos = shards.stream().mapToDouble(TaskStatistics::getLatestExecutionNanos).sum();
    int[] laggingShards =
        IntStream.range(0, shares.length).filter(shard -> shards.get(shard).isLagging()).toArray();
    if (secondsSinceOverload > Tuning.TRANSIENT_SECONDS
        || chainNanos == 0
        || laggingShards.length == 0) {
      return shares;
    }
    double surplusShare = 0;
    for (int shard = 0; shard < shares.length; shard++) {
      double measuredShare = shards.get(shard).getLatestExecutionNanos() / chainNanos;
      if (!shards.get(shard).isLagging() && shares[shard] > measuredShare) {
        surplusShare += shares[shard] - measuredShare;
        shares[shard] = measuredShare;
      }
    }
    for (int shard : laggingShards) {
      shares[shard] += surplusShare / laggingShards.length;
    }
    return shares;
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
    return machines.values().stream().filter(MachineStatistics::isSaturated).count()
        >= Math.sqrt(machines.size());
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
