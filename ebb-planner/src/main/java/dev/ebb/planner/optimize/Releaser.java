package dev.ebb.planner.optimize;

import dev.ebb.planner.Tuning;
import dev.ebb.planner.model.Bin;
import dev.ebb.planner.model.Machine;
import dev.ebb.planner.model.Placement;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Chooses the bins to release, and moves their tasks and no others. */
final class Releaser {
  /** The bins of each chain whose release is tried. */
  private static final int TRIAL_COUNT = 3;

  private static final Comparator<Bin> SLOWEST_FIRST =
      Comparator.<Bin, Boolean>comparing(bin -> !bin.getMachine().isReleasable())
          .thenComparingDouble(bin -> computeCapacity(bin) + bin.getWork());

  private Releaser() {}

  /** Returns {@code placement} with at most {@code binCount} bins, in which each task has one. */
  static Placement releaseBins(Placement placement, int binCount) {
    Placement rest = placement.copyNearTarget(binCount);
    int surplusCount = rest.countBins() - binCount;
    if (surplusCount > 1) {
      listReleaseOrder(rest).stream().limit(surplusCount - 1).forEach(rest::removeBin);
    }
    placeUnassignedTasks(rest);
    return (surplusCount > 0 ? releaseBestBin(rest) : rest).copyWithModel(placement.getModel());
  }

  /** Returns the slowest bin whose tasks would load a typical worker clearly less. */
  static Optional<Bin> findSlowBin(Placement placement) {
    Machine typical = placement.createTypicalMachine();
    return placement.getBins().stream()
        .filter(bin -> shouldReplace(placement, bin, typical))
        .min(SLOWEST_FIRST);
  }

  private static Placement releaseBestBin(Placement placement) {
    record Trial(Placement result, double cost) {}
    return listTrialBins(placement).stream()
        .map(
            bin -> {
              Placement result = placement.copy();
              result.removeBin(result.getBins().get(placement.getBins().indexOf(bin)));
              placeUnassignedTasks(result);
              return new Trial(
                  result,
                  computeCapacity(bin)
                      + Objective.sumRisks(result)
                      + Tuning.SURPLUS_HOST_PRICE * result.countSurplusHosts()
                      + MovePrices.priceMoves(result) / Tuning.HALF_LIFE_SECONDS);
            })
        .min(Comparator.comparingDouble(Trial::cost))
        .map(Trial::result)
        .orElse(placement);
  }

  private static List<Bin> listTrialBins(Placement placement) {
    List<Bin> order = listReleaseOrder(placement);
    if (order.isEmpty() || placement.getBins().stream().anyMatch(Bin::isEmpty)) {
      return order.stream().limit(1).toList();
    }
    // A trial takes time in proportion to the cluster, where one bin matters less.
    int trialCount = placement.countBins() > 2 * Tuning.SEARCH_SAMPLE_SIZE ? 1 : TRIAL_COUNT;
    return groupByChain(order).stream().flatMap(bins -> bins.stream().limit(trialCount)).toList();
  }

  /**
   * Returns the bins that a swap would replace, the empty ones, and then the slowest of each chain
   * in proportion to its bins, so that no other bin has to change its chain.
   */
  private static List<Bin> listReleaseOrder(Placement placement) {
    Machine typical = placement.createTypicalMachine();
    var quantiles = new HashMap<Bin, Double>();
    for (List<Bin> bins :
        groupByChain(
            placement.getBins().stream()
                .filter(bin -> !bin.isEmpty())
                .sorted(SLOWEST_FIRST)
                .toList())) {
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

  private static Collection<List<Bin>> groupByChain(List<Bin> bins) {
    return bins.stream()
        .collect(Collectors.groupingBy(Bin::findMainChain, TreeMap::new, Collectors.toList()))
        .values();
  }

  private static void placeUnassignedTasks(Placement placement) {
    EvenSpread.spreadUnmeasuredTasks(placement);
    new Balancer(placement).placeUnassignedTasks();
  }

  private static boolean shouldReplace(Placement placement, Bin bin, Machine typical) {
    return bin.getMachine().isReleasable()
        && !bin.isEmpty()
        && placement.predictLoad(bin) > Tuning.SWAP_FACTOR * placement.predictLoadOn(bin, typical);
  }

  /** Returns the cores of speed 1 that releasing {@code bin} loses. */
  private static double computeCapacity(Bin bin) {
    return bin.getMachine().speed() * (1 - bin.getMachine().residualLoad());
  }
}
