package dev.ebb.planner.optimize;

import dev.ebb.planner.model.Placement;

/** An {@code action} that would turn the placement {@code before} into {@code after}. */
public record Candidate(Action action, Placement before, Placement after) {
  /** Returns the worker-seconds that the action saves per second. */
  double computeSaving() {
    return action == Action.SWAP
        ? (sumLoads(before) - sumLoads(after)) / after.getModel().getTargetLoad()
        : Objective.computeCost(before) - Objective.computeCost(after);
  }

  /**
   * Returns the worker-seconds that the action costs once. A worker is paid for {@code leadSeconds}
   * before it helps, and one that is released may have to be started again.
   */
  double computePrice(double leadSeconds) {
    int workerCount = action == Action.SWAP ? 1 : Math.abs(after.countBins() - before.countBins());
    return workerCount * leadSeconds + MovePrices.priceMoves(after) - MovePrices.priceMoves(before);
  }

  private static double sumLoads(Placement placement) {
    return placement.getBins().stream().mapToDouble(placement::predictLoad).sum();
  }
}
