/** Keeps a worker's tasks in line with their ownership records: recovery and checkpoints. */
@NullMarked
package dev.ebb.worker.ownership;

import org.jspecify.annotations.NullMarked;
