/** The coordinator: sessions, failover, and carrying out the planner's plans. */
@NullMarked
package dev.ebb.coordinator;

import org.jspecify.annotations.NullMarked;
