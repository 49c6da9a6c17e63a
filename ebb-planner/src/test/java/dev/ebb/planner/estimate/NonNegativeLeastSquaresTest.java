package dev.ebb.planner.estimate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.ebb.planner.estimate.NonNegativeLeastSquares.Prior;
import java.util.List;
import org.junit.jupiter.api.Test;

class NonNegativeLeastSquaresTest {
  private final NonNegativeLeastSquares fit =
      new NonNegativeLeastSquares(List.of(new Prior(1, 1), new Prior(3, 1)), 0.001);

  @Test
  void returnsThePriorsWithoutSamples() {
    assertThat(fit.solveCoefficients()).containsExactly(new double[] {1, 3}, within(1e-6));
  }

  @Test
  void splitsTheErrorOfCollinearFeaturesByThePriors() {
    fit.addSample(new double[] {1, 1}, 6, 1_000);

    assertThat(fit.solveCoefficients()).containsExactly(new double[] {2, 4}, within(1e-3));
  }

  @Test
  void refitsTheOtherCoefficientWhenOneWouldBeNegative() {
    fit.addSample(new double[] {1, 0}, 4, 1);
    fit.addSample(new double[] {1, 1}, 2, 1);

    assertThat(fit.solveCoefficients()).containsExactly(new double[] {3, 0}, within(1e-3));
  }

  @Test
  void forgetsDecayedSamples() {
    fit.addSample(new double[] {1, 0}, 9, 1);
    fit.decayWeights(1e-5);
    fit.addSample(new double[] {1, 0}, 2, 1);

    assertThat(fit.solveCoefficients()).containsExactly(new double[] {2, 3}, within(1e-3));
  }
}
