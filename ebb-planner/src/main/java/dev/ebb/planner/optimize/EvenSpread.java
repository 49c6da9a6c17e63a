package dev.ebb.planner.optimize;

import dev.ebb.planner.model.Bin;
import dev.ebb.planner.model.Placement;
import dev.ebb.planner.model.TaskProfile;
import java.util.Collections;
import java.util.Comparator;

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
    spreadUnassignedTasks(placement);
  }

  /** Assigns each task without a bin to the one with the fewest tasks of its chain. */
  static void spreadUnassignedTasks(Placement placement) {
    for (TaskProfile task : placement.listUnassignedTasks()) {
      Comparator<Bin> byTaskCount =
          Comparator.<Bin>comparingInt(bin -> bin.countTasks(task.getChain()))
              .thenComparingInt(Bin::countTasks)
              .thenComparing(bin -> !task.isLocatedOn(bin));
      // The first workers are usually the coordinators, which have other work.
      placement.assignTask(task, Collections.min(placement.getBins().reversed(), byTaskCount));
    }
  }
}
