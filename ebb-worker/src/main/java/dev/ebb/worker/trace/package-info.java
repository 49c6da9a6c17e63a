/** Samples records on their way through a worker, and splits their latency by wait. */
@NullMarked
package dev.ebb.worker.trace;

import org.jspecify.annotations.NullMarked;
