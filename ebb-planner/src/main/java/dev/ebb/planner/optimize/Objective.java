package dev.ebb.planner.optimize;

import dev.ebb.planner.Tuning;
import dev.ebb.planner.model.Bin;
import dev.ebb.planner.model.LoadModel;
import dev.ebb.planner.model.Placement;
import dev.ebb.planner.model.TaskProfile;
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
    return placement.getBins().stream()
        .mapToDouble(bin -> Math.max(predictDivisibleLoad(placement, bin), getPricedDiskUse(bin)))
        .map(use -> priceLoad(placement, use))
        .sum();
  }

  static boolean hasOverloadedBin(Placement placement) {
    return placement.getBins().stream()
        .anyMatch(bin -> computeUse(placement, bin) > placement.getModel().getTargetLoad());
  }

  static boolean isOverloaded(Placement placement) {
    return placement.getBins().stream()
            .mapToDouble(bin -> predictDivisibleLoad(placement, bin))
            .sum()
        > placement.countBins()
            * (placement.getModel().getTargetLoad() + Tuning.LOAD_TOLERANCE / 2);
  }

  static double sumRisks(Placement placement) {
    return sumRisks(placement, placement.getBins());
  }

  /** Returns the price per second of the risk that {@code bins} are late or run out of disk. */
  static double sumRisks(Placement placement, List<Bin> bins) {
    double risk = 0;
    for (Bin bin : bins) {
      risk += priceLoad(placement, computeUse(placement, bin));
    }
    return risk;
  }

  static double computeUse(Placement placement, Bin bin) {
    return Math.max(placement.predictPlanningLoad(bin), getPricedDiskUse(bin));
  }

  /** A disk that is fuller than its target is priced like a CPU that is as busy. */
  private static double getPricedDiskUse(Bin bin) {
    return bin.getDiskUse() > Tuning.TARGET_DISK_USE ? bin.getDiskUse() : 0;
  }

  /** One task fills at most one worker, however far it exceeds the target load. */
  private static double predictDivisibleLoad(Placement placement, Bin bin) {
    double load = placement.predictPlanningLoad(bin);
    double targetLoad = placement.getModel().getTargetLoad();
    return load > targetLoad && placement.isIndivisible(bin) ? targetLoad : load;
  }

  /** Returns the price of all moves that {@code placement} needs, in worker-seconds. */
  static double priceMoves(Placement placement) {
    return placement.getTasks().stream().mapToDouble(task -> priceMove(placement, task)).sum();
  }

  /** Returns the price of getting {@code task} to its bin: its pause, its copy and its warm-up. */
  static double priceMove(Placement placement, TaskProfile task) {
    Bin bin = placement.findBin(task);
    if (bin == null || task.isLocatedOn(bin)) {
      return 0;
    }
    double load = placement.predictPlanningLoad(bin);
    double warmUpLoad = predictWarmUpLoad(placement.getModel(), task, bin);
    return Tuning.MOVE_PRICE
        + Tuning.MOVE_SECONDS
            * (warmUpLoad + priceLoad(placement, load + warmUpLoad) - priceLoad(placement, load));
  }

  /** Returns the extra load that {@code task} causes just after it has moved to {@code bin}. */
  public static double predictWarmUpLoad(LoadModel model, TaskProfile task, Bin bin) {
    return (Tuning.MOVE_LOAD + Tuning.MOVE_OVERHEAD * model.computeWork(task))
        / bin.getMachine().speed();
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
