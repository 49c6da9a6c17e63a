package dev.ebb.benchmarks.baselines;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * CLASP's estimator: {@code budget = execution + alpha * local + beta * remote + gamma * peers} on
 * a saturated worker, fitted by recursive least squares on differences of consecutive samples.
 */
final class ClaspEstimator {
  /** Costs in seconds per handoff, or fractions of a core per peer, and a worker's budget. */
  record Costs(double local, double remote, double peer, double budget) {}

  /** CLASP's own priors assume requests of 400 µs. These keep its ratio of remote to local. */
  private static final double[] PRIORS = {38.5e-9, 275e-9, 0.015};

  private static final double INITIAL_BUDGET = 0.88;
  private static final double INITIAL_COVARIANCE = 0.1;
  private static final double FORGETTING_FACTOR = 0.97;
  private static final double MAX_STEP = 0.15;
  private static final double BUDGET_WEIGHT = 0.05;
  private static final double MIN_REMOTE_RATE = 100;

  /** Each coefficient relative to its prior. */
  private final double[] factors = {1, 1, 1};

  private final double[][] covariance = {
    {INITIAL_COVARIANCE, 0, 0}, {0, INITIAL_COVARIANCE, 0}, {0, 0, INITIAL_COVARIANCE}
  };
  private double budget = INITIAL_BUDGET;
  private double @Nullable [] previousFeatures;
  private double previousExecutionLoad;

  /** Adds one second of a saturated worker. Rates are per second. */
  void addSample(double executionLoad, double localRate, double remoteRate, int peerCount) {
    double[] features = {localRate * PRIORS[0], remoteRate * PRIORS[1], peerCount * PRIORS[2]};
    double[] previous = previousFeatures;
    if (previous != null && remoteRate >= MIN_REMOTE_RATE && !Arrays.equals(features, previous)) {
      double[] difference = new double[features.length];
      Arrays.setAll(difference, i -> features[i] - previous[i]);
      updateFactors(difference, previousExecutionLoad - executionLoad);
    }
    previousFeatures = features;
    previousExecutionLoad = executionLoad;
    budget += BUDGET_WEIGHT * (executionLoad + multiply(factors, features) - budget);
  }

  Costs getCosts() {
    return new Costs(
        factors[0] * PRIORS[0], factors[1] * PRIORS[1], factors[2] * PRIORS[2], budget);
  }

  private void updateFactors(double[] features, double target) {
    double[] direction =
        Arrays.stream(covariance).mapToDouble(row -> multiply(row, features)).toArray();
    double denominator = FORGETTING_FACTOR + multiply(features, direction);
    double error = target - multiply(factors, features);
    for (int i = 0; i < factors.length; i++) {
      double step = Math.clamp(direction[i] / denominator * error, -MAX_STEP, MAX_STEP);
      factors[i] = Math.max(0, factors[i] + step);
      for (int j = 0; j < factors.length; j++) {
        covariance[i][j] =
            (covariance[i][j] - direction[i] * direction[j] / denominator) / FORGETTING_FACTOR;
      }
    }
  }

  private static double multiply(double[] left, double[] right) {
    return IntStream.range(0, left.length).mapToDouble(i -> left[i] * right[i]).sum();
  }
}
