package dev.ebb.planner.optimize;

import dev.ebb.planner.model.Placement;

/**
 * An {@code action} that would turn the placement {@code before} into {@code after}. Both have the
 * demand for which it is sized.
 */
public record Candidate(Action action, Placement before, Placement after) {}
