/** Pipelines whose outputs show any lost, repeated or reordered event. */
@NullMarked
package dev.ebb.simulated.workload;

import org.jspecify.annotations.NullMarked;
