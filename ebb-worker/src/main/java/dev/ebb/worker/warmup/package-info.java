/** When a new worker warms up, and where it gets records for that. */
@NullMarked
package dev.ebb.worker.warmup;

import org.jspecify.annotations.NullMarked;
