package dev.ebb.cluster.metadata;

import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.NodeId;

/**
 * The latest incarnation of a node.
 *
 * @param generation positive, and different for every join in the cluster's history
 */
public record Member(NodeDescriptor descriptor, int generation, Status status) {
  /** What a member may be used for. */
  public enum Status {
    /** Running, but not allocated: it gets no tasks and no new log replicas. */
    STANDBY,
    ACTIVE,
    /** Giving up its tasks and log replicas before it is released. */
    DRAINING,
    /** Presumed dead or released. Final: every later command of this incarnation is rejected. */
    FENCED
  }

  public Incarnation getIncarnation() {
    return descriptor.incarnation();
  }

  /** Returns whether the member is active or draining. */
  public boolean isRunning() {
    return status == Status.ACTIVE || status == Status.DRAINING;
  }

  public NodeId getNodeId() {
    return descriptor.incarnation().node();
  }
}
