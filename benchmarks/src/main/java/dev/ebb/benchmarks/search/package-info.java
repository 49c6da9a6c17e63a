/** Finds the fewest workers for a load by trials, and measures planners on the same cluster. */
@NullMarked
package dev.ebb.benchmarks.search;

import org.jspecify.annotations.NullMarked;
