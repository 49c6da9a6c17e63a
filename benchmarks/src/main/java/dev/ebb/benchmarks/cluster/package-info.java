/** Runs {@code bin/ebb local} on Linux, injects faults, and measures its cost from outside. */
@NullMarked
package dev.ebb.benchmarks.cluster;

import org.jspecify.annotations.NullMarked;
