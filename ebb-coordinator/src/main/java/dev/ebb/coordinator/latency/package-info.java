/** Finds the windows whose p99 latency exceeds the limit, and names the wait, node and cause. */
@NullMarked
package dev.ebb.coordinator.latency;

import org.jspecify.annotations.NullMarked;
