package dev.ebb.worker.operator;

/**
 * The time since a task's previous block in which the cluster may have held records back. It is no
 * evidence that an input is idle.
 *
 * @param restartsIdleTime whether a producer has waited for the task, or must first find it
 */
public record Stall(long durationMs, boolean restartsIdleTime) {}
