/**
 * Moves slices from tasks' outboxes to their targets' logs. A worker reaches its own tasks the same
 * way, over a connection that copies nothing.
 */
@NullMarked
package dev.ebb.worker.handoff;

import org.jspecify.annotations.NullMarked;
