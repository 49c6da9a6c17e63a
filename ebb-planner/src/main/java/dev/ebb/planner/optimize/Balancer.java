package dev.ebb.planner.optimize;

import dev.ebb.planner.Tuning;
import dev.ebb.planner.model.Bin;
import dev.ebb.planner.model.Placement;
import dev.ebb.planner.model.TaskProfile;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Local search: moves single tasks between the hosts of their chain, where that improves the {@link
 * Objective} most.
 */
final class Balancer {
  private static final double COLD_CHAIN_PRICE = Tuning.SURPLUS_HOST_PRICE * Tuning.WARM_UP_SECONDS;

  /** A possible move, and what it gains in worker-seconds. */
  private record Move(TaskProfile task, Bin target, double gain) {}

  private final Placement placement;
  private final Map<Integer, List<Bin>> hostsByChain = new HashMap<>();
  private int sampleIndex;

  Balancer(Placement placement) {
    this.placement = placement;
  }

  /** Assigns the tasks that have no bin, the largest first, to any bins. */
  void placeUnassignedTasks() {
    placement.listUnassignedTasks().stream()
        .sorted(Comparator.comparingDouble(placement.getModel()::computeWork).reversed())
        .forEachOrdered(task -> applyMove(findBestAssignment(task)));
  }

  /** Makes the moves that repay their price, from the busiest bins, until several have had none. */
  void rebalanceBins() {
    List<Bin> busiestFirst =
        placement.getBins().stream()
            .sorted(Comparator.comparingDouble(placement::predictLoad).reversed())
            .toList();
    int unchangedCount = 0;
    for (Bin bin : busiestFirst) {
      if (unchangedCount < Tuning.SEARCH_SAMPLE_SIZE
          || bin.getStorageUse() > Tuning.TARGET_STORAGE_USE) {
        int taskCount = bin.countTasks();
        unloadBin(bin);
        unchangedCount = bin.countTasks() == taskCount ? unchangedCount + 1 : 0;
      }
    }
  }

  private void unloadBin(Bin source) {
    if (Tuning.PAYBACK_SECONDS * Objective.sumRisks(placement, List.of(source))
        < Tuning.MOVE_PRICE) {
      return;
    }
    source.listTasks().stream()
        .flatMap(task -> findGainfulMove(task).stream())
        .sorted(Comparator.comparingDouble(Move::gain).reversed())
        // Each move changes what the next ones gain.
        .flatMap(move -> findGainfulMove(move.task()).stream())
        .forEachOrdered(this::applyMove);
  }

  private void applyMove(Move move) {
    if (!move.target().hostsChain(move.task().getChain())) {
      hostsByChain.remove(move.task().getChain());
    }
    placement.assignTask(move.task(), move.target());
  }

  private List<Bin> listHosts(int chain) {
    return placement.getBins().stream().filter(bin -> bin.hostsChain(chain)).toList();
  }

  private Optional<Move> findGainfulMove(TaskProfile task) {
    return findLeastLoadedHost(task)
        .filter(target -> isPromising(task, target))
        .map(target -> evaluateMove(task, target))
        .filter(move -> move.gain() > 0);
  }

  /** Estimates the gain as if no link changed, which saves evaluating most moves exactly. */
  private boolean isPromising(TaskProfile task, Bin target) {
    Bin source = Objects.requireNonNull(placement.findBin(task));
    double work = placement.getModel().computeWork(task);
    double gain = -Tuning.PAYBACK_SECONDS * (priceWork(source, -work) + priceWork(target, work));
    double price = task.isLocatedOn(source) ? Tuning.MOVE_PRICE : 0;
    double gap =
        placement.predictPlanningLoad(source)
            - placement.predictPlanningLoad(target)
            - work / target.getMachine().speed();
    boolean mayRemoveLinks = source.countTasks(task.getChain()) == 1;
    return source.countTasks() > 1
        && target.hasSpaceFor(task)
        && ((gain > price && gap > Tuning.LOAD_TOLERANCE)
            || mayRemoveLinks
            || source.getStorageUse() > Tuning.TARGET_STORAGE_USE);
  }

  private double priceWork(Bin bin, double work) {
    double load = placement.predictPlanningLoad(bin);
    return Objective.priceLoad(placement, load + work / bin.getMachine().speed())
        - Objective.priceLoad(placement, load);
  }

  /** Tries the least loaded bin that has the task's chain, and the least loaded of all. */
  private Move findBestAssignment(TaskProfile task) {
    return Stream.of(findLeastLoadedHost(task), findLeastLoaded(task, placement.getBins()))
        .flatMap(Optional::stream)
        .map(target -> evaluateMove(task, target))
        .max(Comparator.comparingDouble(Move::gain))
        .orElseThrow();
  }

  private Optional<Bin> findLeastLoadedHost(TaskProfile task) {
    return findLeastLoaded(task, hostsByChain.computeIfAbsent(task.getChain(), this::listHosts));
  }

  /** Returns the least loaded of the next few {@code bins}, which is nearly the least of all. */
  private Optional<Bin> findLeastLoaded(TaskProfile task, List<Bin> bins) {
    Bin source = placement.findBin(task);
    double work = placement.getModel().computeWork(task);
    Bin best = null;
    double lowestUse = Double.POSITIVE_INFINITY;
    for (int count = Math.min(bins.size(), Tuning.SEARCH_SAMPLE_SIZE); count > 0; count--) {
      Bin bin = bins.get(Math.floorMod(sampleIndex++, bins.size()));
      if (!bin.equals(source)) {
        double use = Objective.computeUse(placement, bin) + work / bin.getMachine().speed();
        if (use < lowestUse) {
          best = bin;
          lowestUse = use;
        }
      }
    }
    return Optional.ofNullable(best);
  }

  private Move evaluateMove(TaskProfile task, Bin target) {
    Bin source = placement.findBin(task);
    boolean isChainCold = !target.hostsChain(task.getChain());
    boolean changesLinks =
        isChainCold || (source != null && source.countTasks(task.getChain()) == 1);
    List<Bin> affectedBins =
        changesLinks && !placement.isRelayed()
            ? placement.getBins()
            : source == null ? List.of(target) : List.of(source, target);
    double gain = computeCost(task, affectedBins) - (isChainCold ? COLD_CHAIN_PRICE : 0);
    placement.assignTask(task, target);
    gain -= computeCost(task, affectedBins);
    if (source == null) {
      placement.unassignTask(task);
    } else {
      placement.assignTask(task, source);
    }
    return new Move(task, target, gain);
  }

  private double computeCost(TaskProfile task, List<Bin> bins) {
    return Tuning.PAYBACK_SECONDS * Objective.sumRisks(placement, bins)
        + Objective.priceMove(placement, task);
  }
}
