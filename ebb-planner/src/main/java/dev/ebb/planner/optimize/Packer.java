package dev.ebb.planner.optimize;

import dev.ebb.planner.Numerics;
import dev.ebb.planner.model.Bin;
import dev.ebb.planner.model.Placement;
import dev.ebb.planner.model.TaskProfile;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Gives each chain workers of its own, of which it shares at most one with the next chain. That
 * minimizes the links, and the workers that serve producers. It packs for the highest rate that the
 * workers can sustain, so a change of the rate alone needs no move.
 */
final class Packer {
  // The range and the precision of the bisection.
  private static final double MIN_UTILIZATION = 1e-3;
  private static final double MAX_UTILIZATION = 1e6;
  private static final double UTILIZATION_PRECISION = 1.01;

  private final Placement placement;
  private final double[] chainWork;
  private final List<Packing.Chain> sinksFirst;
  private final Map<Bin, List<TaskProfile>> reservedTasks = new LinkedHashMap<>();

  Packer(Placement placement) {
    this.placement = placement;
    chainWork = new double[placement.getModel().getChains().size()];
    for (TaskProfile task : placement.getTasks()) {
      chainWork[task.getChain()] += placement.getModel().computeWork(task);
    }
    sinksFirst =
        IntStream.range(0, chainWork.length).mapToObj(this::prepareChain).toList().reversed();
  }

  /** Assigns all tasks, by the {@link Packing} with the lowest utilization. */
  void packTasks() {
    Optional<Packing> best = Optional.empty();
    double tooLow = MIN_UTILIZATION;
    double sufficient = MAX_UTILIZATION;
    while (sufficient > UTILIZATION_PRECISION * tooLow) {
      double utilization = Math.sqrt(tooLow * sufficient);
      var packing = new Packing(placement, utilization, reservedTasks);
      if (sinksFirst.stream().allMatch(packing::tryAddChain)) {
        best = Optional.of(packing);
        sufficient = utilization;
      } else {
        tooLow = utilization;
      }
    }
    best.ifPresentOrElse(Packing::assignTasks, () -> EvenSpread.spreadAllTasks(placement));
    placement.getBins().stream().filter(Bin::isEmpty).forEachOrdered(this::assignFirstTask);
  }

  /** Large tasks can leave bins over, which still shorten the queues of the busiest others. */
  private void assignFirstTask(Bin target) {
    Comparator<TaskProfile> byWork = Comparator.comparingDouble(placement.getModel()::computeWork);
    placement.getBins().stream()
        .filter(bin -> bin.countTasks() > 1)
        .max(Comparator.comparingDouble(placement::predictLoad))
        .ifPresent(bin -> placement.assignTask(Collections.max(bin.listTasks(), byWork), target));
  }

  /** Of a chain that one bin would hold too much of, it reserves the excess on a second one. */
  private Packing.Chain prepareChain(int chain) {
    List<TaskProfile> tasks = listLargestFirst(chain);
    List<Bin> bins = rankBins(chain);
    if (!placement.isSplitByShare(chain) || tasks.size() < 2) {
      return new Packing.Chain(chain, tasks, bins);
    }
    Bin second =
        Collections.max(
            bins.subList(1, bins.size()),
            Comparator.<Bin>comparingInt(bin -> bin.countTasks(chain))
                .thenComparing(bin -> !bin.getMachine().isReleasable()));
    var remaining = new ArrayList<>(tasks);
    double maxShare = placement.computeMaxShare(chain);
    double reservedShare = 0;
    for (TaskProfile task :
        tasks.stream().sorted(Comparator.comparing(each -> !each.isLocatedOn(second))).toList()) {
      if ((task.isLocatedOn(second) || 1 - reservedShare > maxShare)
          && reservedShare + task.share() <= maxShare) {
        reservedShare += task.share();
        remaining.remove(task);
        reservedTasks.computeIfAbsent(second, _ -> new ArrayList<>()).add(task);
      }
    }
    return new Packing.Chain(
        chain, remaining, bins.stream().filter(bin -> !bin.equals(second)).toList());
  }

  private List<TaskProfile> listLargestFirst(int chain) {
    return placement.getTasks().stream()
        .filter(task -> task.getChain() == chain)
        .sorted(Comparator.comparingDouble(TaskProfile::share).reversed())
        .toList();
  }

  /** Returns the first of the consecutive chains up to {@code chain} that fit into one bin. */
  private int findFirstInSameBin(int chain) {
    double binWork = Arrays.stream(chainWork).sum() / placement.countBins();
    int first = chain;
    while (first > 0 && Arrays.stream(chainWork, first - 1, chain + 1).sum() <= binWork) {
      first--;
    }
    return first;
  }

  /** Orders the bins by how few tasks would move if {@code chain} took them. */
  private List<Bin> rankBins(int chain) {
    record Rank(Bin bin, int ownCount, int upstreamCount) {
      double getOwnFraction() {
        return Numerics.divideOrZero(ownCount, ownCount + upstreamCount);
      }
    }
    int first = findFirstInSameBin(chain);
    return placement.getBins().stream()
        .map(
            bin ->
                new Rank(
                    bin,
                    IntStream.rangeClosed(first, chain).map(bin::countTasks).sum(),
                    IntStream.range(0, first).map(bin::countTasks).sum()))
        .sorted(
            Comparator.<Rank>comparingDouble(rank -> -rank.getOwnFraction())
                .thenComparingInt(rank -> rank.upstreamCount() - rank.ownCount())
                // The last chains have many small tasks, which a release would have to move.
                .thenComparing(rank -> rank.bin().getMachine().isReleasable())
                .thenComparingDouble(rank -> rank.bin().getMachine().residualLoad()))
        .map(Rank::bin)
        .toList();
  }
}
