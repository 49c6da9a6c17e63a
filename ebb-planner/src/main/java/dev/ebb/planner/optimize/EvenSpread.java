package dev.ebb.planner.optimize;

import dev.ebb.planner.model.Bin;
import dev.ebb.planner.model.Placement;
import dev.ebb.planner.model.TaskProfile;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Gives every bin an equal part of every chain, which is balanced whatever the chains cost. */
final class EvenSpread {
  private EvenSpread() {}

  static void spreadAllTasks(Placement placement) {
    for (TaskProfile task : placement.getTasks()) {
      Bin bin = placement.findBin(task);
      int shardCount =
          placement.getModel().getChains().get(task.getChain()).descriptor().shardCount();
      if (bin != null && bin.countTasks(task.getChain()) > shardCount / placement.countBins()) {
        placement.unassignTask(task);
      }
    }
    placement.listUnassignedTasks().forEach(task -> assignTask(placement, task));
  }

  /** Assigns the unassigned tasks whose work is unknown. */
  static void spreadUnmeasuredTasks(Placement placement) {
    boolean isWorkKnown = placement.isWorkKnown();
    placement.listUnassignedTasks().stream()
        .collect(Collectors.groupingBy(TaskProfile::getChain, TreeMap::new, Collectors.toList()))
        .forEach(
            (chain, tasks) -> {
              if (!isWorkKnown || placement.isUnused(chain)) {
                tasks.forEach(task -> assignTask(placement, task));
              }
            });
  }

  /** Gives the empty bins an equal part of every chain. No task moves to another bin. */
  static void fillEmptyBins(Placement placement) {
    List<Bin> emptyBins = placement.getBins().stream().filter(Bin::isEmpty).toList();
    int chainCount = emptyBins.isEmpty() ? 0 : placement.getModel().getChains().size();
    for (int chain = 0; chain < chainCount; chain++) {
      fillBins(placement, emptyBins, chain);
    }
  }

  private static void fillBins(Placement placement, List<Bin> bins, int chain) {
    Comparator<Bin> byTaskCount = compareTaskCounts(chain);
    var targets = new PriorityQueue<>(byTaskCount);
    targets.addAll(bins);
    var sources = new PriorityQueue<>(byTaskCount.reversed());
    placement.getBins().stream().filter(bin -> bin.hostsChain(chain)).forEach(sources::add);
    while (!sources.isEmpty()) {
      Bin source = sources.remove();
      Bin target = targets.remove();
      int difference = source.countTasks(chain) - target.countTasks(chain);
      if (difference < 1 || (difference == 1 && source.countTasks() < target.countTasks() + 2)) {
        return;
      }
      source.listTasks().stream()
          .filter(task -> task.getChain() == chain)
          .min(
              Comparator.comparingDouble(
                  task -> MovePrices.priceMove(task, target) - MovePrices.priceMove(task, source)))
          .ifPresent(task -> placement.assignTask(task, target));
      sources.add(source);
      targets.add(target);
    }
  }

  private static void assignTask(Placement placement, TaskProfile task) {
    Comparator<Bin> order =
        Comparator.<Bin, Boolean>comparing(bin -> !bin.hasSpaceFor(task))
            .thenComparing(compareTaskCounts(task.getChain()))
            .thenComparingDouble(bin -> MovePrices.priceMove(task, bin));
    placement.assignTask(task, Collections.min(placement.getBins().reversed(), order));
  }

  private static Comparator<Bin> compareTaskCounts(int chain) {
    return Comparator.<Bin>comparingInt(bin -> bin.countTasks(chain))
        .thenComparingInt(Bin::countTasks);
  }

  /** Gives every bin an equal part of each chain's unassigned tasks. */
  static void spreadUnassignedTasks(Placement placement) {
    // The first workers are usually the coordinators, which have other work.
    List<Bin> bins =
        placement.getBins().reversed().stream()
            .sorted(Comparator.comparingInt(Bin::countTasks))
            .toList();
    List<TaskProfile> tasks = placement.listUnassignedTasks();
    for (int index = 0; index < tasks.size(); index++) {
      placement.assignTask(tasks.get(index), bins.get(index % bins.size()));
    }
  }
}
