/** Ticks, and the rounds in which a worker logs the blocks of all its tasks. */
@NullMarked
package dev.ebb.worker.commit;

import org.jspecify.annotations.NullMarked;
