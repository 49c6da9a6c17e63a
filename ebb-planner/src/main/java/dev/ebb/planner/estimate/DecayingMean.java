package dev.ebb.planner.estimate;

import dev.ebb.planner.Tuning;

/** A weighted mean in which earlier samples fade, and which starts from a prior of weight 1. */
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

  /** Gives all earlier samples together at most the weight of a few seconds. */
  void restart() {
    decayWeights(Math.min(1, Tuning.SATURATION_SECONDS / totalWeight));
  }

  double computeMean(double prior) {
    return (weightedSum + prior) / (totalWeight + 1);
  }
}
