/** Handles gray failures: nodes that keep running, but stall the traffic of others. */
@NullMarked
package dev.ebb.coordinator.failure;

import org.jspecify.annotations.NullMarked;
