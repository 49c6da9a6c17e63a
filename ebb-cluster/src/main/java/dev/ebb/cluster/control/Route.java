package dev.ebb.cluster.control;

import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.TaskId;

/** The owner of a task in one epoch. */
public record Route(TaskId task, int epoch, Incarnation owner) {}
