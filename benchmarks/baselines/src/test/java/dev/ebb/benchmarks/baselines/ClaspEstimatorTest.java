package dev.ebb.benchmarks.baselines;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ClaspEstimatorTest {
  @Test
  void learnsTheCostsOfSaturatedWorkers() {
    var estimator = new ClaspEstimator();
    var random = new SplittableRandom(1);
    for (int sample = 0; sample < 1_000; sample++) {
      double localRate = random.nextDouble(1e6);
      double remoteRate = random.nextDouble(1e3, 5e5);
      int peerCount = random.nextInt(1, 12);
      double executionLoad = 0.95 - 100e-9 * localRate - 600e-9 * remoteRate - 0.03 * peerCount;
      estimator.addSample(executionLoad, localRate, remoteRate, peerCount);
    }

    ClaspEstimator.Costs costs = estimator.getCosts();
    assertThat(costs.local()).isCloseTo(100e-9, withinPercentage(1));
    assertThat(costs.remote()).isCloseTo(600e-9, withinPercentage(1));
    assertThat(costs.peer()).isCloseTo(0.03, withinPercentage(1));
    assertThat(costs.budget()).isCloseTo(0.95, withinPercentage(1));
  }
}
