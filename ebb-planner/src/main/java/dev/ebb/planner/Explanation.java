package dev.ebb.planner;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The measurements and predictions behind a {@link Plan}. Rates are ingress records per second, and
 * load 1 is saturation.
 *
 * @param plannedRate the rate that the worker count is chosen for
 * @param targetLoad the load at which a further worker saves as much risk as it costs
 * @param requiredWorkerCount about how many workers {@code plannedRate} loads that far, whatever
 *     the operator's bounds; 0 while reports are missing
 * @param loadWithOneFewer the highest load if one of the workers were missing, or null if that was
 *     not computed
 * @param bottleneck the worker, task or resource that is closest to its limit
 * @param patternPeriodSeconds the period of the ingress rate, or null if it has not repeated yet
 * @param chainNames the stages of each chain, by chain number
 * @param workers in the order of their node ids
 */
public record Explanation(
    double inputRate,
    double plannedRate,
    double targetLoad,
    int requiredWorkerCount,
    @Nullable Double loadWithOneFewer,
    String bottleneck,
    @Nullable Double patternPeriodSeconds,
    CostModel costs,
    List<String> chainNames,
    List<WorkerLoad> workers) {
  /**
   * One worker's measured load, and the model's prediction for its planned tasks. The terms leave
   * out compilation and the load that the model does not explain.
   *
   * @param speed in cores of the cluster's average speed
   * @param observedTerms the measured quantities, times their fitted costs
   */
  public record WorkerLoad(
      int node,
      double speed,
      double observedLoad,
      double predictedLoad,
      Map<CostTerm, Double> observedTerms,
      Map<CostTerm, Double> predictedTerms) {}
}
