package dev.ebb.planner.estimate;

import dev.ebb.planner.Numerics;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.hipparchus.linear.ArrayRealVector;
import org.hipparchus.linear.LUDecomposition;
import org.hipparchus.linear.MatrixUtils;
import org.hipparchus.linear.RealMatrix;
import org.hipparchus.linear.RealVector;

/**
 * An online, weighted least-squares fit of a few non-negative coefficients, regularized toward
 * priors. The regularization is relative to the mean squared error, so the priors keep deciding
 * between collinear features however many samples arrive.
 */
final class NonNegativeLeastSquares {
  /** The expected value of a coefficient, and how far it may plausibly deviate. */
  record Prior(double mean, double deviation) {}

  private final List<Prior> priors;
  private final double regularization;

  // The normal equations, with each coefficient measured in units of its prior's deviation.
  private RealMatrix gramMatrix;
  private RealVector moments;
  private double totalWeight;

  /** Creates a fit in which an RMS error of {@code tolerance} weighs as much as one deviation. */
  NonNegativeLeastSquares(List<Prior> priors, double tolerance) {
    this.priors = priors;
    regularization = tolerance * tolerance;
    gramMatrix = MatrixUtils.createRealMatrix(priors.size(), priors.size());
    moments = new ArrayRealVector(priors.size());
  }

  void addSample(double[] features, double value, double weight) {
    for (int row = 0; row < features.length; row++) {
      double weightedFeature = weight * features[row] * priors.get(row).deviation();
      moments.addToEntry(row, weightedFeature * value);
      for (int column = 0; column < features.length; column++) {
        gramMatrix.addToEntry(
            row, column, weightedFeature * features[column] * priors.get(column).deviation());
      }
    }
    totalWeight += weight;
  }

  /** Multiplies the weight of every sample so far by {@code factor}. */
  void decayWeights(double factor) {
    gramMatrix = gramMatrix.scalarMultiply(factor);
    moments = moments.mapMultiply(factor);
    totalWeight *= factor;
  }

  /** Returns the exact optimum, found by trying every subset of non-zero coefficients. */
  double[] solveCoefficients() {
    int size = priors.size();
    double normalization = Numerics.divideOrZero(1, totalWeight);
    RealMatrix matrix = gramMatrix.scalarMultiply(normalization);
    RealVector vector = moments.mapMultiply(normalization);
    for (int index = 0; index < size; index++) {
      Prior prior = priors.get(index);
      matrix.addToEntry(index, index, regularization);
      vector.addToEntry(index, regularization * prior.mean() / prior.deviation());
    }
    double[] coefficients = new double[size];
    double bestErrorReduction = 0;
    for (int subset = 1; subset < 1 << size; subset++) {
      int[] indices = BitSet.valueOf(new long[] {subset}).stream().toArray();
      var subvector =
          new ArrayRealVector(Arrays.stream(indices).mapToDouble(vector::getEntry).toArray());
      var solver = new LUDecomposition(matrix.getSubMatrix(indices, indices)).getSolver();
      if (!solver.isNonSingular()) {
        continue;
      }
      RealVector solution = solver.solve(subvector);
      double errorReduction = solution.dotProduct(subvector);
      if (solution.getMinValue() >= 0 && errorReduction > bestErrorReduction) {
        bestErrorReduction = errorReduction;
        Arrays.fill(coefficients, 0);
        for (int index = 0; index < indices.length; index++) {
          coefficients[indices[index]] =
              solution.getEntry(index) * priors.get(indices[index]).deviation();
        }
      }
    }
    return coefficients;
  }
}
