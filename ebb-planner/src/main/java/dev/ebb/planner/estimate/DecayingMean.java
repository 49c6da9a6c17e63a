package dev.ebb.planner.estimate;

import dev.ebb.planner.Tuning;

/** A weighted mean in which earlier samples fade, and which starts from a prior. */
final class DecayingMean {
  private final double priorWeight;
  private double weightedSum;
  private double totalWeight;
  private boolean isRestarted;

  DecayingMean() {
    this(1);
  }

  DecayingMean(double priorWeight) {
    this.priorWeight = priorWeight;
  }

  void addSample(double value, double weight) {
    weightedSum += weight * value;
    totalWeight += weight;
  }

  void decayWeights(double factor) {
    weightedSum *= factor;
    totalWeight *= factor;
  }

  /**
   * Drops the prior, and gives all earlier samples together at most the weight of a few seconds.
   */
  void restart() {
    isRestarted = true;
    decayWeights(Math.min(1, Tuning.TRANSIENT_SECONDS / totalWeight));
  }

  double computeMean(double prior) {
    double weight = isRestarted ? Math.max(0, priorWeight - totalWeight) : priorWeight;
    return (weightedSum + weight * prior) / (totalWeight + weight);
  }
}
