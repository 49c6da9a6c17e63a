/** What a task and a dead letter store so that the dead letter can be replayed once. */
@NullMarked
package dev.ebb.runtime.redrive;

import org.jspecify.annotations.NullMarked;
