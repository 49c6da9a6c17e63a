/** Bounds what a block sends, and queues the rest in the task's store. */
@NullMarked
package dev.ebb.runtime.output;

import org.jspecify.annotations.NullMarked;
