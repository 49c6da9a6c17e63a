package dev.ebb.planner;

import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.TaskId;

/** A move that no plan has asked for. It has relieved an overload of {@code source}. */
public record UrgentMove(TaskId task, NodeId source, NodeId target) {}
