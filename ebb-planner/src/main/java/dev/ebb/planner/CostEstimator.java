package dev.ebb.planner;

import dev.ebb.cluster.control.WorkerReport;
import dev.ebb.planner.NonNegativeLeastSquares.Prior;
import java.util.Arrays;
import java.util.List;
import java.util.Set;

/**
 * Fits the {@link CostModel}, with one equation per report. Execution enters as the time that the
 * worker measured, times one fitted factor, so a change in the cost of user code does not disturb
 * the fitted communication costs.
 */
@SuppressWarnings("EnumOrdinal")
final class CostEstimator {
  private static final List<Prior> PRIORS =
      List.of(
          new Prior(1, 0.3), // factor on measured execution time
          new Prior(30, 100), // nanoseconds per local record
          new Prior(100, 300), // nanoseconds per remote record
          new Prior(3, 5), // nanoseconds per byte
          new Prior(20_000, 80_000), // nanoseconds per message
          new Prior(0.02, 0.05)); // base load
  private static final double LOAD_TOLERANCE = 0.005;
  private static final double HALF_LIFE_SECONDS = 20;

  /** Busy time misses work outside the process, whereas a saturated worker's load is exactly 1. */
  private static final double SATURATED_WEIGHT = 20;

  private final NonNegativeLeastSquares fit;

  CostEstimator(Set<CostTerm> omittedTerms) {
    List<Prior> priors =
        Arrays.stream(CostTerm.values())
            .map(
                term ->
                    omittedTerms.contains(term)
                        ? new Prior(0, Double.MIN_NORMAL)
                        : PRIORS.get(term.ordinal()))
            .toList();
    fit = new NonNegativeLeastSquares(priors, LOAD_TOLERANCE);
  }

  /** Adds the equation for {@code report}, which is the latest report of {@code worker}. */
  void addSample(WorkerReport report, WorkerStatistics worker) {
    double scale = 1 / (report.intervalNanos() * worker.getSpeed());
    double[] features = {
      worker.getExecutionLoad(),
      report.localRecords() * scale,
      report.remoteRecords() * scale,
      report.byteCount() * scale,
      report.messageCount() * scale,
      1
    };
    double weight = worker.isSaturated() ? SATURATED_WEIGHT : 1;
    fit.addSample(features, worker.getLoad(), weight * Rates.toSeconds(report.intervalNanos()));
  }

  void advanceTime(double elapsedSeconds) {
    fit.decayWeights(Rates.computeDecay(elapsedSeconds, HALF_LIFE_SECONDS));
  }

  /** Returns the best fit, given each chain's measured execution time per record. */
  CostModel fitCosts(List<Double> measuredExecutionNanos) {
    double[] costs = fit.solveCoefficients();
    List<Double> executionNanos =
        measuredExecutionNanos.stream().map(nanos -> nanos * costs[0]).toList();
    return new CostModel(executionNanos, costs[1], costs[2], costs[3], costs[4], costs[5]);
  }
}
