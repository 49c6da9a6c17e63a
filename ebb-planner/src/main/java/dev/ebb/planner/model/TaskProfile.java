package dev.ebb.planner.model;

import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.control.StateFootprint;
import org.jspecify.annotations.Nullable;

/**
 * The resources that a task needs.
 *
 * @param index the task's position in the list of all tasks
 * @param share the task's fraction of its chain's work
 * @param location the worker that it is migrating to, or else its owner, or null
 * @param standby the worker that has its ready standby, or null
 */
public record TaskProfile(
    TaskId id,
    int index,
    double share,
    StateFootprint footprint,
    @Nullable NodeId location,
    @Nullable NodeId standby) {
  public int getChain() {
    return id.chain();
  }

  public boolean hasStandbyOn(Bin bin) {
    return standby != null && standby.equals(bin.getMachine().node());
  }

  public boolean isLocatedOn(Bin bin) {
    return location != null && location.equals(bin.getMachine().node());
  }
}
