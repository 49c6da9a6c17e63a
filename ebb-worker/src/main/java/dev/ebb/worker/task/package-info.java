/**
 * A task as a state machine over its logged inputs: admission, group commit, processing and the
 * outbox.
 */
@NullMarked
package dev.ebb.worker.task;

import org.jspecify.annotations.NullMarked;
