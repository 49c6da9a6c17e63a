/** The entry point of the benchmark tools. */
@NullMarked
package dev.ebb.benchmarks;

import org.jspecify.annotations.NullMarked;
