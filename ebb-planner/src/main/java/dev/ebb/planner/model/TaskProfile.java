package dev.ebb.planner.model;

import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.control.StateFootprint;
import dev.ebb.planner.Tuning;
import org.jspecify.annotations.Nullable;

/**
 * The resources that a task needs.
 *
 * @param index the task's position in the list of all tasks
 * @param share the task's fraction of its chain's work
 * @param location the worker that it is migrating to, or else its owner, or null
 * @param standby the worker that has its ready standby, or null
 * @param cachedBytes the size of its entries in its owner's cache
 * @param secondsSinceMove 0 during a migration, and infinite if no move is known
 */
public record TaskProfile(
    TaskId id,
    int index,
    double share,
    StateFootprint footprint,
    @Nullable NodeId location,
    @Nullable NodeId standby,
    long cachedBytes,
    double secondsSinceMove) {
  public int getChain() {
    return id.chain();
  }

  public boolean hasStandbyOn(Bin bin) {
    return standby != null && standby.equals(bin.getMachine().node());
  }

  /** Returns whether the task has been on {@code bin} for long enough to have warmed up there. */
  public boolean hasSettledOn(Bin bin) {
    return isLocatedOn(bin) && secondsSinceMove >= Tuning.WARM_UP_SECONDS;
  }

  public boolean isLocatedOn(Bin bin) {
    return location != null && location.equals(bin.getMachine().node());
  }
}
