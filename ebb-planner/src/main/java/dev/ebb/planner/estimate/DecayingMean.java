package dev.ebb.planner.estimate;

import dev.ebb.planner.Tuning;

/** A weighted mean in which earlier samples fade, and which starts from a prior. */
final class DecayingMean {
  private double weightedSum;
  private double totalWeight;

  void addSample(double value, double weight) {
    weightedSum += weight * value;
    totalWeight += weight;
  }

  void decayWeights(double factor) {
    weightedSum *= factor;
    totalWeight *= factor;
  }

  double computeMean(double prior) {
    return (weightedSum + Tuning.MACHINE_PRIOR_SECONDS * prior)
        / (totalWeight + Tuning.MACHINE_PRIOR_SECONDS);
  }
}
