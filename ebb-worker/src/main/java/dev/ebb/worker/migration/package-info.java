/** Moves a running task directly from one worker to another, while all other tasks go on. */
@NullMarked
package dev.ebb.worker.migration;

import org.jspecify.annotations.NullMarked;
