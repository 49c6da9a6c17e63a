package dev.ebb.planner.model;

import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.TaskId;
import org.jspecify.annotations.Nullable;

/**
 * The resources that a task needs.
 *
 * @param index the task's position in the list of all tasks
 * @param share the task's fraction of its chain's work
 * @param location the worker that it is migrating to, or else its owner, or null
 */
public record TaskProfile(
    TaskId id, int index, double share, long stateBytes, @Nullable NodeId location) {
  public int getChain() {
    return id.chain();
  }

  public TaskProfile withShare(double newShare) {
    return new TaskProfile(id, index, newShare, stateBytes, location);
  }

  public boolean isLocatedOn(Bin bin) {
    return location != null && location.equals(bin.getMachine().node());
  }
}
