package dev.ebb.planner.estimate;

import dev.ebb.planner.Numerics;
import dev.ebb.planner.Tuning;

/** Measures {@link Estimate#noise}, from which the planner derives its margins. */
final class NoiseEstimator {
  private final DecayingMean variation = new DecayingMean();

  /** Adds two consecutive observations of one worker. The busier it is, the more they weigh. */
  void addChange(Observation previous, Observation latest) {
    double meanLoad = (previous.getLoad() + latest.getLoad()) / 2;
    variation.addSample(
        Numerics.divideOrZero(Math.abs(latest.getLoad() - previous.getLoad()), meanLoad),
        meanLoad * latest.getWeight());
  }

  /** Loads vary while workers warm up, so the mean forgets in about that time. */
  void advanceTime(double elapsedSeconds) {
    variation.decayWeights(Numerics.computeDecay(elapsedSeconds, Tuning.WARM_UP_SECONDS / 2));
  }

  double computeNoise() {
    double excess = variation.computeMean(Tuning.VM_LOAD_VARIATION) - Tuning.QUIET_LOAD_VARIATION;
    return Math.clamp(excess / (Tuning.VM_LOAD_VARIATION - Tuning.QUIET_LOAD_VARIATION), 0, 1);
  }
}
