package dev.ebb.planner.optimize;

import dev.ebb.planner.Tuning;
import dev.ebb.planner.model.LoadModel;
import dev.ebb.planner.model.Placement;

/** Detects that the cost of a record changes quickly, as it does while code is being compiled. */
final class CostChangeDetector {
  private double previousCost;
  private double steadySeconds;
  private double changingSeconds;

  void addSample(Placement placement, double elapsedSeconds) {
    LoadModel model = placement.getModel().toUnitRate();
    double cost = placement.getTasks().stream().mapToDouble(model::computeRecordWork).sum();
    boolean isSteady = Math.abs(cost - previousCost) <= Tuning.LOAD_TOLERANCE * cost;
    previousCost = cost;
    steadySeconds = isSteady ? steadySeconds + elapsedSeconds : 0;
    changingSeconds =
        steadySeconds < Tuning.TRANSIENT_SECONDS ? changingSeconds + elapsedSeconds : 0;
  }

  /** A change that outlasts a warm-up is the pipeline's usual variation. */
  boolean isChanging() {
    return changingSeconds > 0 && changingSeconds < Tuning.WARM_UP_SECONDS;
  }
}
