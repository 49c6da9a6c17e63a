package dev.ebb.cluster.metadata;

import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.NodeId;

/**
 * The latest incarnation of a node.
 *
 * @param generation positive, and different for every join in the cluster's history
 * @param hasMoved whether the previous incarnation had other IP addresses
 * @param hasNoOutage whether no client has failed to reach the node before this incarnation, which
 *     is its first or follows a scale-in. If it is fenced, whether a scale-in has released it.
 */
public record Member(
    NodeDescriptor descriptor,
    int generation,
    Status status,
    boolean hasMoved,
    boolean hasNoOutage) {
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

  public Member(NodeDescriptor descriptor, int generation, Status status) {
    this(descriptor, generation, status, /* hasMoved= */ false, /* hasNoOutage= */ false);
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
