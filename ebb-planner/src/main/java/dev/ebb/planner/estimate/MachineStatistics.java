package dev.ebb.planner.estimate;

import dev.ebb.cluster.control.StateFootprint;
import dev.ebb.planner.CostModel;
import dev.ebb.planner.CostTerm;
import dev.ebb.planner.Numerics;
import dev.ebb.planner.Tuning;
import dev.ebb.planner.Usage;
import dev.ebb.planner.WorkerSlot;
import dev.ebb.planner.model.Machine;
import java.util.EnumMap;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** How one worker differs from the cost model. */
final class MachineStatistics {
  /** The execution time, relative to that of an average core. */
  private final DecayingMean slowdown = new DecayingMean();

  private final DecayingMean load = new DecayingMean();
  private final Map<CostTerm, DecayingMean> amounts = new EnumMap<>(CostTerm.class);
  private @Nullable Observation latest;
  private double residualLoad;
  private double saturatedSeconds;
  private boolean isSaturatedAfterArrival;
  private double contendedSeconds;
  private double throttledSeconds;
  private double secondsSinceMove;
  private double secondsSinceArrival = Double.POSITIVE_INFINITY;

  /** {@code hasArrival} is whether {@code observation} has a task that another worker had. */
  void addObservation(Observation observation, boolean hasArrival) {
    double seconds = observation.getSeconds();
    secondsSinceArrival = hasArrival ? 0 : secondsSinceArrival + seconds;
    boolean hasMoves =
        latest == null
            || observation.report().tasks().size() != latest.report().tasks().size()
            || !observation.hasOnlyRunningTasks();
    latest = observation;
    secondsSinceMove = hasMoves ? 0 : secondsSinceMove + seconds;
    if (saturatedSeconds == 0) {
      isSaturatedAfterArrival = secondsSinceArrival < Tuning.SETTLING_SECONDS;
    }
    saturatedSeconds = observation.isSaturated() ? saturatedSeconds + seconds : 0;
    throttledSeconds = observation.report().throttledBatches() > 0 ? throttledSeconds + seconds : 0;
    double decay = Numerics.computeDecay(seconds, Tuning.HALF_LIFE_SECONDS);
    streamMeans().forEach(mean -> mean.decayWeights(decay));
  }

  /** Lets the next reports replace the earlier ones within seconds. */
  void restartMeans() {
    streamMeans().forEach(DecayingMean::restart);
  }

  /**
   * Adds that the execution in {@code observation}, which takes a typical core {@code
   * typicalNanos}, has taken {@code factor} times as long.
   */
  void addSlowdown(Observation observation, double factor, double typicalNanos) {
    // Execution says little about a worker that mostly does other things.
    double relevance =
        Math.min(
            1,
            Numerics.divideOrZero(
                factor * typicalNanos, (double) observation.report().busyNanos()));
    // Unlike the load, the time per record does not include the backlog of arrived tasks.
    double weight =
        isSaturated() && observation.isRepresentative()
            ? observation.getSeconds()
            : getWeight(observation);
    slowdown.addSample(factor, relevance * weight);
  }

  /**
   * Adds the load of {@code observation}, of which {@code usage} explains {@code explainedLoad}.
   */
  void addLoad(Observation observation, Usage usage, double explainedLoad) {
    boolean isContended =
        observation.getLoad()
                > Math.max(Tuning.MAX_TARGET_LOAD, explainedLoad + Tuning.MIN_FOREIGN_LOAD)
            && secondsSinceArrival >= Tuning.SETTLING_SECONDS;
    contendedSeconds = isContended ? contendedSeconds + observation.getSeconds() : 0;
    load.addSample(observation.getLoad(), getWeight(observation));
    for (CostTerm term : CostTerm.values()) {
      amounts
          .computeIfAbsent(term, _ -> new DecayingMean())
          .addSample(usage.getAmount(term), getWeight(observation));
    }
  }

  /** A saturated worker weighs most in the fit, since its load is exactly 1. */
  double getFitWeight(Observation observation) {
    return observation.weight() * (isSaturated() ? 2 : 1);
  }

  boolean isThrottling() {
    return throttledSeconds > Tuning.TRANSIENT_SECONDS;
  }

  boolean isSaturated() {
    return Math.round(saturatedSeconds) >= Tuning.TRANSIENT_SECONDS;
  }

  /**
   * Returns whether the backlog and the cold state of arrived tasks explain a saturation. It then
   * says nothing about the machine or the tasks, and a further move would only pass it on.
   */
  boolean isAbsorbingArrivals() {
    return saturatedSeconds > 0 && secondsSinceArrival < Tuning.SETTLING_SECONDS;
  }

  /** Returns whether tasks are leaving, or have arrived lately. */
  boolean isSettling() {
    return secondsSinceMove == 0 || secondsSinceArrival < Tuning.SETTLING_SECONDS;
  }

  /**
   * Returns whether the worker is saturated for another reason than arrivals, or is busy with load
   * that is not its own, such as stolen time. Outputs are then late before its queues grow.
   */
  boolean isSlow() {
    return isSaturated()
        ? !isAbsorbingArrivals()
        : Math.round(contendedSeconds) >= Tuning.TRANSIENT_SECONDS;
  }

  /** Returns whether the worker is saturated, and that neither began nor ends with arrivals. */
  boolean isSaturatedByLoad() {
    return isSaturated() && !(isSaturatedAfterArrival && isAbsorbingArrivals());
  }

  double getSecondsSinceMove() {
    return secondsSinceMove;
  }

  double getSaturatedSeconds() {
    return saturatedSeconds;
  }

  /** Returns the latest observation, or null if there is none or it has timed out. */
  @Nullable Observation findCurrent(long nowNanos) {
    return latest != null
            && Numerics.toSeconds(nowNanos - latest.arrivalNanos()) < Tuning.TRANSIENT_SECONDS
        ? latest
        : null;
  }

  double getCoreSpeed() {
    return 1 / slowdown.computeMean(1);
  }

  /**
   * The residual is that of the present costs and speed, so their changes cancel out. A stall of a
   * few seconds leaves nearly all load unexplained, so it rises slowly: otherwise the worker would
   * lose all its tasks. The load of a worker that keeps up has no such error.
   */
  void updateResidual(CostModel costs, double elapsedSeconds) {
    double explainedNanos =
        amounts.entrySet().stream()
            .mapToDouble(entry -> entry.getValue().computeMean(0) * costs.getNanos(entry.getKey()))
            .sum();
    double maxRise = Tuning.MAX_RESIDUAL_RISE * (saturatedSeconds > 0 ? 1 : Tuning.MAX_GROWTH);
    residualLoad =
        Math.min(
            load.computeMean(0) - explainedNanos / Numerics.NANOS_PER_SECOND / getSpeed(),
            residualLoad + maxRise * elapsedSeconds);
  }

  private double getSpeed() {
    return getCoreSpeed() * (latest == null ? 1 : latest.getCoreCount());
  }

  Machine toMachine(WorkerSlot slot, double addedLoad) {
    return new Machine(
        slot.node(),
        getSpeed(),
        getCoreSpeed(),
        residualLoad + addedLoad,
        new StateFootprint(
            slot.diskBytes(), StateFootprint.getIndexBudgetBytes(slot.memoryBytes())),
        slot.isReleasable());
  }

  /** Cold code says little about later costs, but a worker that it saturates must lose tasks. */
  private double getWeight(Observation observation) {
    return isSlow() && observation.isRepresentative()
        ? observation.getSeconds()
        : observation.weight();
  }

  private Stream<DecayingMean> streamMeans() {
    return Stream.concat(Stream.of(slowdown, load), amounts.values().stream());
  }
}
