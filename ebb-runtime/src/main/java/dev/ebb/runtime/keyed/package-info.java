/** Typed state and timers, built from the point operations of a task's store. */
@NullMarked
package dev.ebb.runtime.keyed;

import org.jspecify.annotations.NullMarked;
