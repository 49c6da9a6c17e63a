/** Keeps a task's outside calls within their capacity when the task moves. */
@NullMarked
package dev.ebb.worker.calls;

import org.jspecify.annotations.NullMarked;
