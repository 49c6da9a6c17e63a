package dev.ebb.planner.estimate;

import dev.ebb.planner.Numerics;
import dev.ebb.planner.Tuning;

/** Measures how much loads vary from second to second, and so the headroom that they need. */
final class NoiseEstimator {
  private static final double INITIAL_VARIATION = 0.08;

  private final DecayingMean variation = new DecayingMean(Tuning.TRANSIENT_SECONDS);

  /**
   * Adds two consecutive observations of one worker. Those far below the target load weigh little.
   */
  void addChange(Observation previous, Observation latest) {
    double meanLoad = (previous.getLoad() + latest.getLoad()) / 2;
    // Saturation cuts off the variation.
    if (meanLoad > Tuning.MAX_LOAD) {
      return;
    }
    double lowerLoad = Math.min(previous.getLoad(), latest.getLoad());
    variation.addSample(
        Numerics.divideOrZero(Math.abs(latest.getLoad() - previous.getLoad()), meanLoad),
        StrictMath.pow(Math.min(1, lowerLoad / Tuning.MIN_TARGET_LOAD), 4) * latest.weight());
  }

  void advanceTime(double elapsedSeconds) {
    variation.decayWeights(Numerics.computeDecay(elapsedSeconds, Tuning.HALF_LIFE_SECONDS));
  }

  /** Returns the highest mean load that does not saturate a worker in its slow seconds. */
  double computeMaxLoad() {
    double meanVariation = variation.computeMean(INITIAL_VARIATION);
    return Math.clamp(
        1 / (1 + Tuning.NOISE_HEADROOM * meanVariation * meanVariation),
        Tuning.MIN_TARGET_LOAD + 2 * Tuning.LOAD_TOLERANCE,
        Tuning.MAX_TARGET_LOAD);
  }
}
