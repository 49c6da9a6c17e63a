package dev.ebb.worker.context;

import dev.ebb.cluster.TaskId;

/** Asks {@code target} to flush all that it has acknowledged. A retry has the same {@code id}. */
public record FlushRequest(TaskId source, TaskId target, long id) {}
