package dev.ebb.planner.optimize;

import dev.ebb.planner.Tuning;
import dev.ebb.planner.model.Bin;
import dev.ebb.planner.model.Placement;
import java.util.Arrays;
import java.util.List;

/** What the planner minimizes: worker-seconds, plus a price for the risk of late outputs. */
public final class Objective {
  private Objective() {}

  /** Returns the logarithm of the worker count, plus a price for any load above the sizing load. */
  static double computeCost(Placement placement) {
    return StrictMath.log(placement.countBins())
        + Tuning.OVERLOAD_PRICE * Math.max(0, computeExcessLoad(placement));
  }

  /** Returns the load above that for which a count is chosen, which is just below the target. */
  static double computeExcessLoad(Placement placement) {
    return computeOverload(placement) + computeHysteresis(placement.getModel().getTargetLoad());
  }

  /**
   * Returns the load at which equal workers would risk as many late outputs as those of {@code
   * placement}. That risk grows e-fold with every {@link Tuning#LOAD_TOLERANCE} of load.
   */
  private static double computeEffectiveLoad(Placement placement) {
    double[] loads =
        placement.getBins().stream()
            .mapToDouble(bin -> predictSizingLoad(placement, bin))
            .toArray();
    double maxLoad = Arrays.stream(loads).max().orElse(0);
    double meanRisk =
        Arrays.stream(loads)
            .map(load -> StrictMath.exp((load - maxLoad) / Tuning.LOAD_TOLERANCE))
            .average()
            .orElse(1);
    return maxLoad + Tuning.LOAD_TOLERANCE * StrictMath.log(meanRisk);
  }

  /**
   * Returns a load that is at most the target if {@code bin} holds the rate at the target load, and
   * a surge of it without saturation. No further worker helps a single task.
   */
  private static double predictSizingLoad(Placement placement, Bin bin) {
    double targetLoad = placement.getModel().getTargetLoad();
    double headroom = Tuning.MAX_LOAD - Tuning.LOAD_TOLERANCE - targetLoad;
    double load =
        placement.predictPlanningLoad(bin)
            + Math.max(0, placement.predictSurgeLoad(bin) - headroom);
    double maxLoad = computeClusterTarget(placement);
    return load > maxLoad && placement.isIndivisible(bin) ? maxLoad : load;
  }

  static boolean hasOverloadedBin(Placement placement) {
    return placement.getBins().stream()
        .anyMatch(bin -> computeUse(placement, bin) > placement.getModel().getTargetLoad());
  }

  /** Quiet machines have a high target, and their estimates vary little. */
  private static double computeHysteresis(double targetLoad) {
    return Tuning.COUNT_HYSTERESIS * (Tuning.MAX_TARGET_LOAD + Tuning.LOAD_TOLERANCE - targetLoad);
  }

  /** Returns the effective load above the target, which is negative if there is room. */
  static double computeOverload(Placement placement) {
    return computeEffectiveLoad(placement) - computeClusterTarget(placement);
  }

  private static double computeClusterTarget(Placement placement) {
    double targetLoad = placement.getModel().getTargetLoad();
    double noiseHeadroom = Math.max(0, Tuning.MAX_TARGET_LOAD - targetLoad);
    return targetLoad
        - Tuning.SMALL_CLUSTER_HEADROOM * noiseHeadroom / Math.max(3, placement.countBins());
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
   * workers that it would fill, half of whose load is fixed. Beyond saturation it grows
   * quadratically, so that no single worker outweighs all others.
   */
  static double priceLoad(Placement placement, double load) {
    double targetLoad = placement.getModel().getTargetLoad();
    double excess = Math.max(0, load - 1) / Tuning.LOAD_TOLERANCE;
    return 2
        * Tuning.LOAD_TOLERANCE
        / targetLoad
        * StrictMath.exp((Math.min(1, load) - targetLoad) / Tuning.LOAD_TOLERANCE)
        * (1 + excess + excess * excess / 2);
  }
}
