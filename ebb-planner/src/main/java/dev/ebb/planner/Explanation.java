package dev.ebb.planner;

import java.util.List;

/**
 * The measurements and predictions behind a {@link Plan}. Rates are ingress records per second, and
 * load 1 is saturation.
 *
 * @param plannedRate the rate that the worker count is chosen for
 * @param targetLoad the load that no worker should exceed at {@code plannedRate}
 * @param workers in the order of their node ids
 */
public record Explanation(
    double inputRate,
    double plannedRate,
    double targetLoad,
    CostModel costs,
    List<WorkerLoad> workers) {
  /** One worker's measured load, and the model's prediction for its planned tasks. */
  public record WorkerLoad(int node, double observedLoad, double predictedLoad) {}
}
