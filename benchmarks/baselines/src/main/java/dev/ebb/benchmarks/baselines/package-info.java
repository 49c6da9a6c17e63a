/** Other planners and fixed placements, against which Ebb's planner is measured. */
@NullMarked
package dev.ebb.benchmarks.baselines;

import org.jspecify.annotations.NullMarked;
