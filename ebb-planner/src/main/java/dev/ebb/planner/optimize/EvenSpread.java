package dev.ebb.planner.optimize;

import dev.ebb.planner.model.Bin;
import dev.ebb.planner.model.Placement;
import dev.ebb.planner.model.TaskProfile;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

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
    for (TaskProfile task : placement.listUnassignedTasks()) {
      Comparator<Bin> byTaskCount =
          Comparator.<Bin>comparingInt(bin -> bin.countTasks(task.getChain()))
              .thenComparingInt(Bin::countTasks)
              .thenComparing(bin -> !task.isLocatedOn(bin));
      placement.assignTask(task, Collections.min(placement.getBins().reversed(), byTaskCount));
    }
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
