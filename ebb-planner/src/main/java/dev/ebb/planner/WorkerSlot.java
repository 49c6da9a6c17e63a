package dev.ebb.planner;

import dev.ebb.cluster.NodeId;

/**
 * A running worker.
 *
 * @param memoryBytes the memory for cached state and its indexes, a soft limit
 * @param diskBytes the disk space for state files, a hard limit
 * @param isReleasable false for a node that must keep running, such as a coordinator
 * @param isDraining whether its release has begun
 */
public record WorkerSlot(
    NodeId node, long memoryBytes, long diskBytes, boolean isReleasable, boolean isDraining) {}
