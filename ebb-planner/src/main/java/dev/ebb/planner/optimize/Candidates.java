package dev.ebb.planner.optimize;

import dev.ebb.planner.Tuning;
import dev.ebb.planner.model.Bin;
import dev.ebb.planner.model.Machine;
import dev.ebb.planner.model.Placement;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** Derives other placements from a given one. */
public final class Candidates {
  private static final Comparator<Bin> SLOWEST_FIRST =
      Comparator.<Bin, Boolean>comparing(bin -> !bin.getMachine().isReleasable())
          .thenComparingDouble(Candidates::computeValue);

  private Candidates() {}

  static Placement rebalanceWorkers(Placement placement) {
    Placement result = placement.copy();
    new Balancer(result).rebalanceBins();
    return result;
  }

  /** Packs the tasks onto {@code workerCount} workers. */
  public static Placement packWorkers(Placement placement, int workerCount) {
    Placement resized = placement.copy();
    setBinCount(resized, workerCount);
    if (resized.isWorkKnown()) {
      new Packer(resized).packTasks();
    } else if (resized.getBins().stream().anyMatch(Bin::isEmpty)) {
      EvenSpread.spreadAllTasks(resized);
    } else {
      EvenSpread.spreadUnassignedTasks(resized);
    }
    Placement result = resized.copyNearTarget();
    new Balancer(result).rebalanceBins();
    return result.copyWithModel(placement.getModel());
  }

  /** Replaces the slowest worker, if a typical one would have clearly less load. */
  static Optional<Placement> swapSlowWorker(Placement placement) {
    Placement result = placement.copy();
    Machine typical = createTypicalMachine(placement);
    Optional<Bin> slowest =
        result.getBins().stream()
            .filter(bin -> shouldReplace(result, bin, typical))
            .min(SLOWEST_FIRST);
    if (slowest.isEmpty()) {
      return Optional.empty();
    }
    Bin replacement = result.addBin(typical);
    slowest.get().listTasks().forEach(task -> result.assignTask(task, replacement));
    result.removeBin(slowest.get());
    return Optional.of(result);
  }

  /**
   * Returns the packing of {@code placement} that costs least, with a count between that of {@code
   * initial} and {@code limitCount}. The step doubles while the cost falls, and then halves. It
   * starts with two steps, since indivisible tasks make the cost uneven.
   */
  public static Placement searchCount(Placement placement, Placement initial, int limitCount) {
    Placement best = initial;
    boolean isAccelerating = true;
    // The loads hardly differ between counts that are closer than this.
    int minStep = (int) Math.ceil(Tuning.LOAD_TOLERANCE / 2 * initial.countBins());
    int step = 2 * minStep;
    int minCount = Math.min(initial.countBins(), limitCount);
    int maxCount = Math.max(initial.countBins(), limitCount);
    var triedCounts = new HashSet<>(Set.of(initial.countBins()));
    while (step >= minStep) {
      Placement next = best;
      for (int change : List.of(step, -step)) {
        int count = Math.clamp((long) best.countBins() + change, minCount, maxCount);
        if (count < Objective.computeCost(next) && triedCounts.add(count)) {
          Placement packed = packWorkers(placement, count);
          // Under overload, the gain of removing a worker is an error of the model.
          boolean isAllowed = count > initial.countBins() || !Objective.isOverloaded(packed);
          if (isAllowed && Objective.computeCost(packed) < Objective.computeCost(next)) {
            next = packed;
          }
        }
      }
      isAccelerating &= !next.equals(best);
      step = isAccelerating ? 2 * step : step / 2;
      best = next;
    }
    return best;
  }

  /** Adds typical bins, or removes releasable ones and leaves their tasks unassigned. */
  static void setBinCount(Placement placement, int binCount) {
    Machine typical = createTypicalMachine(placement);
    while (placement.countBins() < binCount) {
      placement.addBin(typical);
    }
    listReleaseOrder(placement, typical).stream()
        .limit(placement.countBins() - binCount)
        .forEach(placement::removeBin);
  }

  /**
   * Returns the bins that a swap would replace, the empty ones, and then the slowest of each chain
   * in proportion to its bins, so that no other bin has to change its chain.
   */
  private static List<Bin> listReleaseOrder(Placement placement, Machine typical) {
    var quantiles = new HashMap<Bin, Double>();
    for (List<Bin> bins :
        placement.getBins().stream()
            .filter(bin -> !bin.isEmpty())
            .sorted(SLOWEST_FIRST)
            .collect(Collectors.groupingBy(Bin::findMainChain))
            .values()) {
      for (int index = 0; index < bins.size(); index++) {
        Bin bin = bins.get(index);
        quantiles.put(
            bin, shouldReplace(placement, bin, typical) ? -1 : (index + 1.0) / bins.size());
      }
    }
    return placement.getBins().stream()
        .filter(bin -> bin.getMachine().isReleasable())
        .sorted(
            Comparator.<Bin>comparingDouble(bin -> quantiles.getOrDefault(bin, 0.0))
                .thenComparing(SLOWEST_FIRST))
        .toList();
  }

  private static boolean shouldReplace(Placement placement, Bin bin, Machine typical) {
    return bin.getMachine().isReleasable()
        && !bin.isEmpty()
        && placement.predictLoad(bin) > Tuning.SWAP_FACTOR * placement.predictLoadOn(bin, typical);
  }

  private static Machine createTypicalMachine(Placement placement) {
    return Machine.createTypical(placement.getBins().stream().map(Bin::getMachine).toList());
  }

  /** Returns the capacity that releasing {@code bin} loses, plus the work that it moves. */
  private static double computeValue(Bin bin) {
    Machine machine = bin.getMachine();
    return machine.speed() * (1 - machine.residualLoad()) + bin.getWork();
  }
}
