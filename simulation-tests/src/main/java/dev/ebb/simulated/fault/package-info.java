/** Faults, and the schedules that combine them. */
@NullMarked
package dev.ebb.simulated.fault;

import org.jspecify.annotations.NullMarked;
