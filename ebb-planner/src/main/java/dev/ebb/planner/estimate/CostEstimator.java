package dev.ebb.planner.estimate;

import dev.ebb.planner.CostModel;
import dev.ebb.planner.CostTerm;
import dev.ebb.planner.Numerics;
import dev.ebb.planner.Tuning;
import dev.ebb.planner.Usage;
import dev.ebb.planner.estimate.NonNegativeLeastSquares.Prior;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToDoubleFunction;

/**
 * Fits the {@link CostModel}, with one equation per report. Execution enters as the measured time,
 * times one fitted factor, so a change in the cost of user code does not disturb the other costs.
 */
final class CostEstimator {
  /** What one-core VMs cost. It decides only what the reports leave open. */
  private static final CostModel PRIOR =
      new CostModel(List.of(), 1.2, 50, 300, 15, 150_000, 0.08, 700_000, 0.08);

  private final List<CostTerm> terms;
  private final NonNegativeLeastSquares fit;

  /** Creates a fit that starts from {@code recordedCosts}, where it has them. */
  CostEstimator(Set<CostTerm> omittedTerms, Map<String, Double> recordedCosts) {
    terms = Arrays.stream(CostTerm.values()).filter(term -> !omittedTerms.contains(term)).toList();
    List<Prior> priors =
        terms.stream()
            .map(
                term ->
                    new Prior(
                        recordedCosts.getOrDefault(term.name(), PRIOR.getNanos(term)),
                        getDeviation(term)))
            .toList();
    fit = new NonNegativeLeastSquares(priors, Tuning.LOAD_TOLERANCE);
  }

  /** Of the execution, only what exceeds the measured time is uncertain. */
  private static double getDeviation(CostTerm term) {
    return PRIOR.getNanos(term) - (term == CostTerm.EXECUTION ? 1 : 0);
  }

  /** Adds the equation that {@code usage} causes {@code load} on a worker of {@code speed}. */
  void addSample(Usage usage, double speed, double load, double weight) {
    double[] features =
        terms.stream()
            .mapToDouble(term -> usage.getAmount(term) / Numerics.NANOS_PER_SECOND / speed)
            .toArray();
    fit.addSample(features, load, weight);
  }

  void advanceTime(double elapsedSeconds) {
    fit.decayWeights(Numerics.computeDecay(elapsedSeconds, Tuning.HALF_LIFE_SECONDS));
  }

  /** Returns the best fit, given each chain's measured execution time per record. */
  CostModel fitCosts(List<Double> executionNanos) {
    double[] coefficients = fit.solveCoefficients();
    ToDoubleFunction<CostTerm> cost =
        term -> terms.contains(term) ? coefficients[terms.indexOf(term)] : 0;
    return new CostModel(
        executionNanos,
        cost.applyAsDouble(CostTerm.EXECUTION),
        cost.applyAsDouble(CostTerm.LOCAL_HANDOFFS),
        cost.applyAsDouble(CostTerm.REMOTE_HANDOFFS),
        cost.applyAsDouble(CostTerm.BYTES),
        cost.applyAsDouble(CostTerm.MESSAGES),
        cost.applyAsDouble(CostTerm.CLIENTS) / Numerics.NANOS_PER_SECOND,
        cost.applyAsDouble(CostTerm.TASKS),
        cost.applyAsDouble(CostTerm.BASE) / Numerics.NANOS_PER_SECOND);
  }
}
