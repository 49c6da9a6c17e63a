package dev.ebb.runtime.eventtime.compat;

import java.util.List;

/**
 * The time since a task's previous block in which the cluster may have held records back. It is no
 * evidence that an input is idle.
 *
 * @param restartsIdleTime whether a producer has waited for the task, or must first find it
 * @param isInputDown whether a partition may be unable to report that it has resumed
 * @param availableChains the source chains that are known to be unaffected by that
 * @param hasLostConnections whether the task's producers must reconnect without a redirect
 */
public record Stall(
    long durationMs,
    boolean restartsIdleTime,
    boolean isInputDown,
    List<Integer> availableChains,
    boolean hasLostConnections) {}
