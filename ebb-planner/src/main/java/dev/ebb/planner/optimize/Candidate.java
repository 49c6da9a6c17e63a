package dev.ebb.planner.optimize;

import dev.ebb.planner.Tuning;
import dev.ebb.planner.model.Placement;

/** An {@code action} that would turn the placement {@code before} into {@code after}. */
public record Candidate(Action action, Placement before, Placement after) {
  /** Returns the worker-seconds that the action saves per second. */
  double computeSaving() {
    double saving = Objective.computeCost(before) - Objective.computeCost(after);
    return switch (action) {
      case REBALANCE, SCALE_OUT -> saving;
      // Under overload, the gain of removing a worker is an error of the model.
      case SCALE_IN -> Objective.isOverloaded(after) ? 0 : saving;
      case SWAP -> Objective.isOverloaded(after) ? 0 : Math.min(saving, computeFreedWorkers());
      case REPACK -> isWorkKnown() ? computeFreedWorkers() + Math.min(0, saving) : 0;
    };
  }

  /**
   * Returns the worker-seconds that the action costs once. A worker is paid for {@code leadSeconds}
   * before it helps, and one that is released may have to be started again.
   */
  double computePrice(double leadSeconds) {
    int workerCount = action == Action.SWAP ? 1 : Math.abs(after.countBins() - before.countBins());
    return workerCount * leadSeconds + Objective.priceMoves(after) - Objective.priceMoves(before);
  }

  /**
   * Returns the capacity that a lower mean load frees, beyond the model's error. Unlike a better
   * balance, that lasts.
   */
  private double computeFreedWorkers() {
    double gain = before.predictMeanLoad() - after.predictMeanLoad() - Tuning.FIT_TOLERANCE;
    return gain * after.countBins() / after.getModel().getTargetLoad();
  }

  /** Until records cause most of the tasks' work, it does not show how to divide the workers. */
  private boolean isWorkKnown() {
    return before.computeMeanWork() > 2 * before.copyAtRate(0).computeMeanWork();
  }
}
