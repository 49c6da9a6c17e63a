package dev.ebb.planner.optimize;

import dev.ebb.planner.Tuning;
import dev.ebb.planner.model.Bin;
import dev.ebb.planner.model.Machine;
import dev.ebb.planner.model.Placement;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** Derives other placements from one in which every task is assigned. */
public final class Candidates {
  /** The workers that are cheapest to drain. */
  static final Comparator<Bin> EMPTIEST_FIRST = Comparator.comparingDouble(Bin::getWork);

  private static final Comparator<Bin> SLOWEST_FIRST =
      Comparator.comparingDouble(
          bin ->
              bin.getMachine().speed()
                  * (Tuning.MIN_TARGET_LOAD - bin.getMachine().residualLoad()));

  private Candidates() {}

  static Placement rebalanceWorkers(Placement placement) {
    return balanceTasks(placement.copy());
  }

  static Placement repackWorkers(Placement placement) {
    Placement result = placement.copy();
    new Packer(result).packSinksFirst();
    return balanceTasks(result);
  }

  static Placement addWorkers(Placement placement, int workerCount) {
    Placement result = placement.copy();
    Machine machine =
        Machine.createTypical(result.getBins().stream().map(Bin::getMachine).toList());
    List<Bin> newBins = Stream.generate(() -> result.addBin(machine)).limit(workerCount).toList();
    newBins.forEach(new Packer(result)::fillBin);
    return balanceTasks(result);
  }

  /** Removes the emptiest or the slowest releasable workers, whichever costs less afterwards. */
  public static Placement removeWorkers(Placement placement, int workerCount) {
    return Stream.of(EMPTIEST_FIRST, SLOWEST_FIRST)
        .map(order -> balanceTasks(dropBins(placement.copy(), workerCount, order)))
        .min(Comparator.comparingDouble(Objective::computeCost))
        .orElseThrow();
  }

  static Placement swapSlowestWorker(Placement placement) {
    return balanceTasks(dropBins(addWorkers(placement, 1), 1, SLOWEST_FIRST));
  }

  /**
   * Returns the placement that costs least, with a count between the present one and {@code
   * limitCount}. It takes steps while the cost falls. Under overload it tries one more, since
   * indivisible tasks make the cost uneven.
   */
  public static Placement searchCount(Placement placement, int limitCount) {
    Placement best = placement;
    Placement current = placement;
    while (current.countBins() != limitCount) {
      // The cost hardly differs between counts that change the loads by less than the risk's scale.
      int step =
          Math.min(
              (int) Math.ceil(Tuning.RISK_SCALE / 2 * current.countBins()),
              Math.abs(limitCount - current.countBins()));
      Placement next =
          limitCount > current.countBins()
              ? addWorkers(current, step)
              : removeWorkers(current, step);
      if (Objective.computeCost(next) < Objective.computeCost(best)) {
        best = next;
      } else if (current.countBins() != best.countBins() || !Objective.isOverloaded(best)) {
        break;
      }
      current = next;
    }
    return best;
  }

  /** Removes the first {@code binCount} releasable bins, and leaves their tasks unassigned. */
  static Placement dropBins(Placement placement, int binCount, Comparator<Bin> order) {
    placement.getBins().stream()
        .filter(bin -> bin.getMachine().isReleasable())
        .sorted(order)
        .limit(binCount)
        .toList()
        .forEach(placement::removeBin);
    return placement;
  }

  private static Placement balanceTasks(Placement placement) {
    var balancer = new Balancer(placement);
    balancer.placeUnassignedTasks();
    balancer.rebalanceBins();
    return placement;
  }
}
