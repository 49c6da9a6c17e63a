/** A cluster of real node processes, each in its own network namespace. */
@NullMarked
package dev.ebb.faults.cluster;

import org.jspecify.annotations.NullMarked;
