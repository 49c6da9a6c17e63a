/**
 * The input of the fleet pipeline, as a pure function of a seed. Each truck has an independent
 * event stream.
 */
@NullMarked
package dev.ebb.benchmarks.workload;

import org.jspecify.annotations.NullMarked;
