/** Reads the log records that earlier releases stored. */
@NullMarked
package dev.ebb.worker.format.compat;

import org.jspecify.annotations.NullMarked;
