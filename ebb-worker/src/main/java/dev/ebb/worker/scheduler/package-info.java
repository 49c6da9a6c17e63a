/** Divides a worker's loop and cores among its tasks. */
@NullMarked
package dev.ebb.worker.scheduler;

import org.jspecify.annotations.NullMarked;
