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
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Local search: moves single tasks where that improves the {@link Objective} most. A task goes to
 * its standby or to a host of its chain, unless those are clearly too busy.
 */
final class Balancer {
  private static final double SURPLUS_HOST_PRICE =
      Tuning.SURPLUS_HOST_PRICE * Tuning.PAYBACK_SECONDS;

  /** Ranks a bin without space for a task after all that have it. */
  private static final double FULL_BIN_LOAD = 1e6;

  /** A possible move, and what it gains in worker-seconds. */
  private record Move(TaskProfile task, Bin target, double gain) {}

  private final Placement placement;
  private final Predicate<Bin> hasRoom;
  private final Map<Integer, List<Bin>> hostsByChain = new HashMap<>();
  private int sampleIndex;

  Balancer(Placement placement) {
    this(placement, _ -> true);
  }

  /** Creates a balancer that moves tasks only to the bins for which {@code hasRoom} holds. */
  Balancer(Placement placement, Predicate<Bin> hasRoom) {
    this.placement = placement;
    this.hasRoom = hasRoom;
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
        unloadBin(bin, 1);
        unchangedCount = bin.countTasks() == taskCount ? unchangedCount + 1 : 0;
      }
    }
  }

  /** Makes the best moves that repay their price, for up to {@code maxFraction} of the tasks. */
  void unloadBin(Bin source, double maxFraction) {
    if (Tuning.PAYBACK_SECONDS * Objective.sumRisks(placement, List.of(source))
        < Tuning.MOVE_PRICE) {
      return;
    }
    source.listTasks().stream()
        .flatMap(task -> findGainfulMove(task).stream())
        .sorted(Comparator.comparingDouble(Move::gain).reversed())
        // Each move changes what the next ones gain.
        .flatMap(move -> findGainfulMove(move.task()).stream())
        .limit(Math.max(1, (long) (maxFraction * source.countTasks())))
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
    return streamTargets(task)
        .filter(target -> isPromising(task, target))
        .map(target -> evaluateMove(task, target))
        .max(Comparator.comparingDouble(Move::gain))
        .filter(move -> move.gain() > 0);
  }

  /** Estimates the gain as if no link changed, which saves evaluating most moves exactly. */
  private boolean isPromising(TaskProfile task, Bin target) {
    Bin source = Objects.requireNonNull(placement.findBin(task));
    double work = placement.getModel().computeWork(task);
    double gain = -Tuning.PAYBACK_SECONDS * (priceWork(source, -work) + priceWork(target, work));
    double price = priceMove(task, target) - MovePrices.priceMove(task, source);
    double gap =
        placement.predictPlanningLoad(source)
            - placement.predictPlanningLoad(target)
            - work / target.getMachine().speed();
    return source.countTasks() > 1
        && target.hasSpaceFor(task)
        && ((gain > price && gap > Tuning.LOAD_TOLERANCE)
            || source.getStorageUse() > Tuning.TARGET_STORAGE_USE);
  }

  private double priceWork(Bin bin, double work) {
    double load = placement.predictPlanningLoad(bin);
    return Objective.priceLoad(placement, load + work / bin.getMachine().speed())
        - Objective.priceLoad(placement, load);
  }

  private Move findBestAssignment(TaskProfile task) {
    return streamTargets(task)
        .map(target -> evaluateMove(task, target))
        .max(
            Comparator.<Move, Boolean>comparing(move -> move.target().hasSpaceFor(task))
                .thenComparingDouble(Move::gain))
        .orElseThrow();
  }

  /** Returns the task's location and standby, and the least loaded of its chain's and all bins. */
  private Stream<Bin> streamTargets(TaskProfile task) {
    return Stream.of(
            Optional.ofNullable(placement.findBin(task.location())),
            Optional.ofNullable(placement.findBin(task.standby())),
            findLeastLoadedHost(task),
            findLeastLoaded(task, placement.getBins()))
        .flatMap(Optional::stream)
        .filter(target -> !target.equals(placement.findBin(task)) && hasRoom.test(target))
        .distinct();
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
      if (!bin.equals(source) && hasRoom.test(bin)) {
        double use = Objective.computeUse(placement, bin) + work / bin.getMachine().speed();
        use += bin.hasSpaceFor(task) ? 0 : FULL_BIN_LOAD;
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
    double price =
        priceMove(task, target) - (source == null ? 0 : MovePrices.priceMove(task, source));
    double saving = Objective.sumRisks(placement, affectedBins);
    placement.assignTask(task, target);
    saving -= Objective.sumRisks(placement, affectedBins);
    if (source == null) {
      placement.unassignTask(task);
    } else {
      placement.assignTask(task, source);
    }
    return new Move(task, target, Tuning.PAYBACK_SECONDS * saving - price);
  }

  private double priceMove(TaskProfile task, Bin target) {
    double price = MovePrices.priceMove(task, target);
    if (target.isEmpty() || target.hostsChain(task.getChain()) || task.isLocatedOn(target)) {
      return price;
    }
    // After a failure, it matters more that many workers share the recovery.
    if (task.location() == null) {
      return price + SURPLUS_HOST_PRICE;
    }
    // A new worker has yet to compile its first chain, and its speed is not known.
    if (target.listTasks().stream().noneMatch(each -> each.hasSettledOn(target))) {
      return price + Tuning.REPEATED_MOVE_PRICE;
    }
    double hostPrice =
        Tuning.COLD_CHAIN_PRICE + (placement.countSpareHosts() > 0 ? 0 : SURPLUS_HOST_PRICE);
    // The further tasks of a released worker that fit into the target share that price.
    double room = placement.getModel().getTargetLoad() - placement.predictPlanningLoad(target);
    double load = placement.getModel().computeWork(task) / target.getMachine().speed();
    boolean isShared = placement.findBin(task) == null && room > load;
    return price + hostPrice * (isShared ? load / room : 1);
  }
}
