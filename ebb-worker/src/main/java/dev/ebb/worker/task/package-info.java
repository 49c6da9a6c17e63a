/** A task as a state machine over its logged inputs. */
@NullMarked
package dev.ebb.worker.task;

import org.jspecify.annotations.NullMarked;
