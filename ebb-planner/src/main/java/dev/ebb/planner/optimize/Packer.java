package dev.ebb.planner.optimize;

import dev.ebb.planner.Numerics;
import dev.ebb.planner.model.Bin;
import dev.ebb.planner.model.LoadModel;
import dev.ebb.planner.model.Placement;
import dev.ebb.planner.model.TaskProfile;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;

/** Places many tasks at once, so that each worker has one or two chains and so few links. */
final class Packer {
  private final Placement placement;
  private final LoadModel model;
  private final double meanWork;

  Packer(Placement placement) {
    this.placement = placement;
    model = placement.getModel();
    meanWork = placement.computeMeanWork();
  }

  /**
   * Gives {@code target} its part of the work, from the busiest bins. It takes a second chain only
   * when no bin has a surplus of the first.
   */
  void fillBin(Bin target) {
    while (true) {
      Optional<TaskProfile> task =
          findSurplusTask(target, chain -> target.hostsChain(chain) || target.countTasks() == 0)
              .or(() -> findSurplusTask(target, _ -> true));
      if (task.isEmpty()
          || (target.countTasks() > 0
              && getSurplus(target) + model.computeWork(task.get()) / 2 > 0)) {
        return;
      }
      placement.assignTask(task.get(), target);
    }
  }

  /** Fills one bin after another with the chains, sinks first. Tasks stay where they can. */
  void packSinksFirst() {
    Deque<Bin> bins =
        placement.getBins().stream()
            .sorted(Comparator.comparingDouble(this::computeMeanChain).reversed())
            .collect(Collectors.toCollection(ArrayDeque::new));
    double room = getQuota(bins.getFirst());
    for (int chain = model.getChains().size() - 1; chain >= 0; chain--) {
      List<TaskProfile> tasks = listLargestFirst(chain);
      double remainingWork = tasks.stream().mapToDouble(model::computeWork).sum();
      var budgets = new LinkedHashMap<Bin, Double>();
      while (remainingWork > room && bins.size() > 1) {
        budgets.put(bins.removeFirst(), room);
        remainingWork -= room;
        room = getQuota(bins.getFirst());
      }
      budgets.put(bins.getFirst(), remainingWork);
      room -= remainingWork;
      packChain(tasks, budgets);
    }
  }

  /**
   * Gives every bin an equal part of every chain, which is balanced whatever the chains turn out to
   * cost.
   */
  void spreadEvenly() {
    for (TaskProfile task : placement.getTasks()) {
      Bin bin = placement.findBin(task);
      int shardCount = model.getChains().get(task.getChain()).descriptor().shardCount();
      if (bin != null && bin.countTasks(task.getChain()) > shardCount / placement.countBins()) {
        placement.unassignTask(task);
      }
    }
    spreadUnassignedTasks();
  }

  /** Assigns each task without a bin to the one with the fewest tasks of its chain. */
  void spreadUnassignedTasks() {
    for (TaskProfile task : placement.getTasks()) {
      if (placement.findBin(task) == null) {
        Comparator<Bin> byTaskCount =
            Comparator.<Bin>comparingInt(bin -> bin.countTasks(task.getChain()))
                .thenComparingInt(Bin::countTasks)
                .thenComparing(bin -> !task.isLocatedOn(bin));
        // The first workers are usually the coordinators, which have other work.
        placement.assignTask(task, Collections.min(placement.getBins().reversed(), byTaskCount));
      }
    }
  }

  /** Returns the largest task among {@code chains}, of the busiest bin that has too much work. */
  private Optional<TaskProfile> findSurplusTask(Bin target, IntPredicate chains) {
    Optional<TaskProfile> best = Optional.empty();
    double highestLoad = Double.NEGATIVE_INFINITY;
    for (Bin bin : placement.getBins()) {
      if (placement.predictLoad(bin) > highestLoad
          && getSurplus(bin) > 0
          && bin.countTasks() > 1
          && !bin.equals(target)) {
        Optional<TaskProfile> largest =
            bin.listTasks().stream()
                .filter(task -> chains.test(task.getChain()) && target.hasSpaceFor(task))
                .max(Comparator.comparingDouble(model::computeWork));
        if (largest.isPresent()) {
          best = largest;
          highestLoad = placement.predictLoad(bin);
        }
      }
    }
    return best;
  }

  private void packChain(List<TaskProfile> tasks, Map<Bin, Double> budgets) {
    var displacedTasks = new ArrayList<TaskProfile>();
    for (TaskProfile task : tasks) {
      Bin bin = Objects.requireNonNull(placement.findBin(task));
      if (budgets.getOrDefault(bin, 0.0) >= model.computeWork(task) / 2) {
        budgets.merge(bin, -model.computeWork(task), Double::sum);
      } else {
        displacedTasks.add(task);
      }
    }
    var roomiestFirst =
        new PriorityQueue<Bin>(Comparator.comparingDouble(bin -> -budgets.getOrDefault(bin, 0.0)));
    roomiestFirst.addAll(budgets.keySet());
    for (TaskProfile task : displacedTasks) {
      Bin bin = roomiestFirst.remove();
      placement.assignTask(task, bin);
      budgets.merge(bin, -model.computeWork(task), Double::sum);
      roomiestFirst.add(bin);
    }
  }

  private List<TaskProfile> listLargestFirst(int chain) {
    return placement.getTasks().stream()
        .filter(task -> task.getChain() == chain)
        .sorted(Comparator.comparingDouble(TaskProfile::share).reversed())
        .toList();
  }

  /** Returns how far down the pipeline the work of {@code bin} is. */
  private double computeMeanChain(Bin bin) {
    return Numerics.divideOrZero(
        bin.listTasks().stream()
            .mapToDouble(task -> task.getChain() * model.computeWork(task))
            .sum(),
        bin.getWork());
  }

  private double getSurplus(Bin bin) {
    return bin.getWork() - getQuota(bin);
  }

  private double getQuota(Bin bin) {
    return meanWork * bin.getMachine().speed();
  }
}
