package dev.ebb.planner;

import java.util.List;

/**
 * Finds the worker count for one rate by rehearsing the moves that would follow from the present
 * placement. A count from an ideal packing would often be one that those moves cannot reach.
 */
final class Sizer {
  /** The excess, in workers, that counts as none. */
  private static final double EXCESS_TOLERANCE = 0.005;

  private static final int MAX_GROWTH_STEPS = 3;

  /** Beyond this multiple of a fresh packing's count, repacking is better than growing. */
  private static final double MAX_PACKING_RATIO = 1.15;

  private final double rate;
  private final Situation situation;
  private final LoadLimits limits;

  Sizer(double rate, Situation situation) {
    this.rate = rate;
    this.situation = situation;
    limits = situation.limits();
  }

  /** Returns {@code presentCount} unless it is too low, or a lower one meets the target. */
  Requirement computeRequirement(int presentCount) {
    Placement present = arrangeTasks(presentCount, limits.getScaleOutLoad());
    return present.sumExcess(limits.getScaleOutLoad()) > EXCESS_TOLERANCE
        ? addWorkers(present)
        : removeWorkers(present);
  }

  private Requirement addWorkers(Placement present) {
    Packing packing = Packing.compute(rate, situation);
    int maxCount =
        packing.isLimitedByMessaging()
            ? packing.bins().size()
            : (int) (MAX_PACKING_RATIO * packing.bins().size()) + 1;
    int presentCount = present.getBins().size();
    int count = presentCount;
    double excess = present.sumExcess(limits.targetLoad());
    Placement fewer = present;
    Placement placement = present;
    for (int step = 0;
        step < MAX_GROWTH_STEPS && count < maxCount && excess > EXCESS_TOLERANCE;
        step++) {
      count = Math.min(maxCount, count + (int) Math.max(1, Math.round(excess)));
      fewer = placement;
      placement = arrangeTasks(count, limits.targetLoad());
      excess = placement.sumExcess(limits.getRebalanceLoad());
    }
    return new Requirement(
        rate,
        count,
        fewer.getBins().size() == count - 1 ? fewer.summarizeLoads().getMax() : null,
        packing.isLimitedByMessaging());
  }

  private Requirement removeWorkers(Placement present) {
    int presentCount = present.getBins().size();
    double spareFixedLoad =
        present.getModel().getFixedLoad() / situation.pool().getSpareCapacity().speed();
    double spareLoad = presentCount * limits.targetLoad() - present.summarizeLoads().getSum();
    int removedCount =
        (int) Math.max(1, spareLoad / Math.max(0.5, limits.targetLoad() - spareFixedLoad / 2));
    Placement fewer = null;
    for (removedCount = Math.min(removedCount, presentCount - 1);
        removedCount > 0;
        removedCount = Math.min(removedCount - 1, removedCount * 4 / 5)) {
      Placement placement = arrangeTasks(presentCount - removedCount, limits.targetLoad());
      if (placement.sumExcess(limits.targetLoad()) <= EXCESS_TOLERANCE) {
        break;
      }
      fewer = placement;
    }
    int count = presentCount - removedCount;
    return new Requirement(
        rate,
        count,
        fewer != null && fewer.getBins().size() == count - 1
            ? fewer.summarizeLoads().getMax()
            : null,
        false);
  }

  /** Returns the placement after the fewest moves that bring each worker within {@code limit}. */
  private Placement arrangeTasks(int workerCount, double limit) {
    var placement =
        new Placement(
            situation.createModel(rate, workerCount),
            situation.pool().listSettledCapacities(workerCount));
    List<TaskProfile> unplaced = placement.addOwnedTasks(situation.tasks(), situation.owners());
    var balancer = new Balancer(placement);
    balancer.placeTasks(unplaced);
    balancer.enforceStateLimits();
    balancer.unloadBins(placement.getBins(), limit, limit);
    // The first pass has added links to workers that it did not look at again.
    new Balancer(placement).unloadBins(placement.getBins(), limit, limit);
    return placement;
  }
}
