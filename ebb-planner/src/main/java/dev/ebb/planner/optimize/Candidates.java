package dev.ebb.planner.optimize;

import dev.ebb.planner.Tuning;
import dev.ebb.planner.model.Bin;
import dev.ebb.planner.model.Machine;
import dev.ebb.planner.model.Placement;
import dev.ebb.planner.model.TaskProfile;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Derives other placements from a given one. */
public final class Candidates {
  private Candidates() {}

  static Placement rebalanceWorkers(Placement placement) {
    Placement result = placement.copyNearTarget(placement.countBins());
    new Balancer(result).rebalanceBins();
    return result.copyWithModel(placement.getModel());
  }

  /**
   * Returns the placement that a change to {@code workerCount} workers leads to. Tasks move only
   * from the workers that it removes, or only to those that it adds. With neither, they are
   * rebalanced.
   */
  public static Placement packWorkers(Placement placement, int workerCount) {
    if (workerCount < placement.countBins()) {
      return Releaser.releaseBins(placement, workerCount);
    }
    return workerCount == placement.countBins()
        ? rebalanceWorkers(placement)
        : fillWorkers(placement, workerCount, Tuning.WARM_UP_SECONDS);
  }

  /**
   * Adds typical workers up to {@code workerCount}, and moves tasks to all that have none, in
   * {@code delaySeconds}.
   */
  static Placement fillWorkers(Placement placement, int workerCount, double delaySeconds) {
    // The workers are divided for a rate that needs them, however far that is from the present.
    Placement result = placement.copyNearTarget(workerCount, Double.MAX_VALUE);
    Machine typical = result.createTypicalMachine();
    while (result.countBins() < workerCount) {
      result.addBin(typical);
    }
    if (placement.isWorkKnown()) {
      new Filler(result, delaySeconds, placement.predictMeanLoad(workerCount)).fillEmptyBins();
    } else {
      EvenSpread.fillEmptyBins(result);
    }
    return result.copyWithModel(placement.getModel());
  }

  /** Divides the workers among the chains again, however many tasks that moves. */
  static Placement repackWorkers(Placement placement) {
    Placement packed = placement.copy();
    new Packer(packed).packTasks();
    return rebalanceWorkers(packed);
  }

  /** Moves the smallest part of a chain that shares its worker to the chain's other hosts. */
  static Placement removeSurplusHost(Placement placement) {
    record Part(Bin bin, int chain) {}
    Placement result = placement.copy();
    IntStream.range(0, result.getModel().getChains().size())
        .filter(chain -> !result.isUnused(chain) && result.countHosts(chain) > 1)
        .boxed()
        .flatMap(chain -> result.getBins().stream().map(bin -> new Part(bin, chain)))
        .filter(part -> part.bin.hostsChain(part.chain) && part.bin.findMainChain() != part.chain)
        .min(Comparator.comparingInt(part -> part.bin.countTasks(part.chain)))
        .ifPresent(
            part -> {
              for (TaskProfile task : part.bin.listTasks()) {
                if (task.getChain() == part.chain) {
                  result.unassignTask(task);
                }
              }
              new Balancer(result).placeUnassignedTasks();
            });
    return result;
  }

  /** Replaces the slowest worker, if a typical one would have clearly less load. */
  static Optional<Placement> swapSlowWorker(Placement placement) {
    Placement result = placement.copy();
    return Releaser.findSlowBin(result)
        .map(
            slowest -> {
              Bin replacement = result.addBin(result.createTypicalMachine());
              slowest.listTasks().forEach(task -> result.assignTask(task, replacement));
              result.removeBin(slowest);
              return result;
            });
  }

  /**
   * Returns the result of {@link #packWorkers} that costs least, with a count between that of
   * {@code initial} and {@code limitCount}.
   */
  public static Placement searchCount(Placement placement, Placement initial, int limitCount) {
    return searchCount(initial, limitCount, count -> packWorkers(placement, count));
  }

  /** Like {@link #searchCount}, for a rate that lasts so long that any moves would pay. */
  public static Placement searchLastingCount(
      Placement placement, Placement initial, int limitCount) {
    return searchCount(initial, limitCount, count -> repackWorkers(packWorkers(placement, count)));
  }

  /**
   * The step doubles while the cost falls, and then halves. It starts with two steps, since
   * indivisible tasks make the cost uneven.
   */
  private static Placement searchCount(
      Placement initial, int limitCount, IntFunction<Placement> toPlacement) {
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
        if (StrictMath.log(count) < Objective.computeCost(next) && triedCounts.add(count)) {
          Placement packed = toPlacement.apply(count);
          // Under overload, the gain of removing a worker is an error of the model.
          boolean isAllowed =
              count > initial.countBins() || Objective.computeExcessLoad(packed) <= 0;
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
}
