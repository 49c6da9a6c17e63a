/** Receives an engine's output, measures its latency, and compares it with the reference. */
@NullMarked
package dev.ebb.benchmarks.checker;

import org.jspecify.annotations.NullMarked;
