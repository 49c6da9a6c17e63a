/** The topics that a worker offers to client protocols. */
@NullMarked
package dev.ebb.worker.topic;

import org.jspecify.annotations.NullMarked;
