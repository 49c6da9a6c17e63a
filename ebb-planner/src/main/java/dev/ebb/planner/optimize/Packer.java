package dev.ebb.planner.optimize;

import dev.ebb.planner.Numerics;
import dev.ebb.planner.model.Bin;
import dev.ebb.planner.model.Placement;
import dev.ebb.planner.model.TaskProfile;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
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

  Packer(Placement placement) {
    this.placement = placement;
    chainWork = new double[placement.getModel().getChains().size()];
    for (TaskProfile task : placement.getTasks()) {
      chainWork[task.getChain()] += placement.getModel().computeWork(task);
    }
    sinksFirst =
        IntStream.range(0, chainWork.length)
            .filter(chain -> !placement.isUnused(chain))
            .mapToObj(chain -> new Packing.Chain(chain, listLargestFirst(chain), rankBins(chain)))
            .toList()
            .reversed();
  }

  /** Assigns all tasks, by the {@link Packing} with the lowest utilization. */
  void packTasks() {
    Optional<Packing> best = Optional.empty();
    double tooLow = MIN_UTILIZATION;
    double sufficient = MAX_UTILIZATION;
    while (sufficient > UTILIZATION_PRECISION * tooLow) {
      double utilization = Math.sqrt(tooLow * sufficient);
      var packing = new Packing(placement, utilization);
      if (sinksFirst.stream().allMatch(packing::tryAddChain)) {
        best = Optional.of(packing);
        sufficient = utilization;
      } else {
        tooLow = utilization;
      }
    }
    best.ifPresentOrElse(Packing::assignTasks, () -> EvenSpread.spreadAllTasks(placement));
    EvenSpread.spreadUnassignedTasks(placement);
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
