package dev.ebb.planner.optimize;

import dev.ebb.planner.Tuning;
import dev.ebb.planner.model.Bin;
import dev.ebb.planner.model.Placement;
import java.util.List;

/** What the planner minimizes: worker-seconds, plus a price for the risk of late outputs. */
public final class Objective {
  private Objective() {}

  /** Returns what {@code placement} costs per second, in workers. */
  static double computeCost(Placement placement) {
    return placement.countBins() + sumAvoidableRisks(placement);
  }

  /** Returns the part of {@link #sumRisks} that further workers could remove. */
  static double sumAvoidableRisks(Placement placement) {
    double weight = Math.max(1, (double) Tuning.MIN_PRICED_WORKERS / placement.countBins());
    return weight
        * placement.getBins().stream()
            .mapToDouble(
                bin -> Math.max(predictDivisibleLoad(placement, bin), getPricedStorageUse(bin)))
            .map(use -> priceLoad(placement, use))
            .sum();
  }

  static boolean hasOverloadedBin(Placement placement) {
    return placement.getBins().stream()
        .anyMatch(bin -> computeUse(placement, bin) > placement.getModel().getTargetLoad());
  }

  /**
   * Returns whether the workers together exceed the target load, or tasks arrive at one that is
   * then clearly above it, or whose disk or memory is then too full.
   */
  static boolean isOverloaded(Placement placement) {
    double targetLoad = placement.getModel().getTargetLoad();
    // The noise that lowers the target also makes the prediction for one worker less certain.
    double maxLoad =
        targetLoad
            + Tuning.LOAD_TOLERANCE / 2
            + Math.max(0, targetLoad - Tuning.MIN_TARGET_LOAD) / 3;
    double totalLoad =
        placement.getBins().stream().mapToDouble(bin -> predictDivisibleLoad(placement, bin)).sum();
    return totalLoad > placement.countBins() * (targetLoad + Tuning.LOAD_TOLERANCE / 2)
        || placement.getBins().stream()
            .filter(bin -> bin.listTasks().stream().anyMatch(task -> !task.isLocatedOn(bin)))
            .anyMatch(
                bin ->
                    getPricedStorageUse(bin) > 0 || predictDivisibleLoad(placement, bin) > maxLoad);
  }

  static double sumRisks(Placement placement) {
    return sumRisks(placement, placement.getBins());
  }

  /** Returns the price per second of the risk that {@code bins} are late or run out of storage. */
  static double sumRisks(Placement placement, List<Bin> bins) {
    double risk = 0;
    for (Bin bin : bins) {
      risk += priceLoad(placement, computeUse(placement, bin));
    }
    return risk;
  }

  static double computeUse(Placement placement, Bin bin) {
    return Math.max(placement.predictPlanningLoad(bin), getPricedStorageUse(bin));
  }

  /** A disk or a memory that is fuller than its target is priced like a CPU that is as busy. */
  static double getPricedStorageUse(Bin bin) {
    return bin.getStorageUse() > Tuning.TARGET_STORAGE_USE ? bin.getStorageUse() : 0;
  }

  /** One task fills at most one worker, however far it exceeds the target load. */
  static double predictDivisibleLoad(Placement placement, Bin bin) {
    double load = placement.predictPlanningLoad(bin);
    double targetLoad = placement.getModel().getTargetLoad();
    return load > targetLoad && placement.isIndivisible(bin) ? targetLoad : load;
  }

  /**
   * Returns the price per second of running one worker at {@code load}. It grows exponentially, as
   * does the chance of a late output, and at the target load a unit of load costs as much as the
   * workers that it would fill. Beyond saturation it grows quadratically, so that no single worker
   * outweighs all others.
   */
  static double priceLoad(Placement placement, double load) {
    double targetLoad = placement.getModel().getTargetLoad();
    double excess = Math.max(0, load - 1) / Tuning.LOAD_TOLERANCE;
    return Tuning.LOAD_TOLERANCE
        / targetLoad
        * StrictMath.exp((Math.min(1, load) - targetLoad) / Tuning.LOAD_TOLERANCE)
        * (1 + excess + excess * excess / 2);
  }
}
