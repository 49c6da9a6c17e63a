/** Runs a task's blocks through its chain, or repeats them from a log. */
@NullMarked
package dev.ebb.worker.execution;

import org.jspecify.annotations.NullMarked;
