/** The budgets that bound the heap of all of a worker's tasks together. */
@NullMarked
package dev.ebb.worker.memory;

import org.jspecify.annotations.NullMarked;
