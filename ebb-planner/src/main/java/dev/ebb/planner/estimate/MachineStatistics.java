package dev.ebb.planner.estimate;

import dev.ebb.planner.Numerics;
import dev.ebb.planner.Tuning;
import dev.ebb.planner.WorkerSlot;
import dev.ebb.planner.model.Machine;
import org.jspecify.annotations.Nullable;

/** How one worker differs from the cost model. */
final class MachineStatistics {
  /** The execution time, relative to that of an average core. */
  private final DecayingMean slowdown = new DecayingMean();

  private final DecayingMean residualLoad = new DecayingMean();
  private @Nullable Observation latest;
  private double saturatedSeconds;

  void addObservation(Observation observation) {
    latest = observation;
    saturatedSeconds = observation.isSaturated() ? saturatedSeconds + observation.getSeconds() : 0;
    double decay =
        Numerics.computeDecay(getUrgency() * observation.getSeconds(), Tuning.HALF_LIFE_SECONDS);
    slowdown.decayWeights(decay);
    residualLoad.decayWeights(decay);
  }

  /** Compares the execution in {@code observation} with the time that an average core takes. */
  void updateSpeed(Observation observation, double averageNanos) {
    double cpuNanos =
        observation.report().tasks().stream().mapToDouble(observation::getCpuNanos).sum();
    // Execution says little about a worker that mostly does other things.
    double relevance =
        Math.min(1, Numerics.divideOrZero(averageNanos, (double) observation.report().busyNanos()));
    slowdown.addSample(
        Numerics.divideOrZero(cpuNanos, averageNanos), relevance * getWeight(observation));
  }

  void addResidualLoad(Observation observation, double load) {
    residualLoad.addSample(load, getWeight(observation));
  }

  double getWeight(Observation observation) {
    return getUrgency() * observation.getWeight();
  }

  boolean isSaturated() {
    return saturatedSeconds > Tuning.SATURATION_SECONDS;
  }

  /** Returns the latest observation, or null if there is none or it has timed out. */
  @Nullable Observation findCurrent(long nowNanos) {
    return latest != null
            && Numerics.toSeconds(nowNanos - latest.arrivalNanos()) < Tuning.REPORT_TIMEOUT_SECONDS
        ? latest
        : null;
  }

  double getCoreSpeed() {
    return 1 / slowdown.computeMean(1);
  }

  Machine toMachine(WorkerSlot slot) {
    return new Machine(
        slot.node(),
        getCoreSpeed() * (latest == null ? 1 : latest.getCoreCount()),
        residualLoad.computeMean(0),
        slot.diskBytes(),
        slot.isReleasable());
  }

  /**
   * A saturated worker's load is exactly 1, and its reports replace the earlier ones in seconds.
   */
  private double getUrgency() {
    return isSaturated() ? Tuning.HALF_LIFE_SECONDS / Tuning.SATURATION_SECONDS : 1;
  }
}
