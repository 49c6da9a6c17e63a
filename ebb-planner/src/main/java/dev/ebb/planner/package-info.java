/** Chooses the worker count and the placement of tasks. Deterministic, without I/O or clocks. */
@NullMarked
package dev.ebb.planner;

import org.jspecify.annotations.NullMarked;
