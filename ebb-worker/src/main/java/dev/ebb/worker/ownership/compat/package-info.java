/** Reads the checkpoints that earlier releases stored. */
@NullMarked
package dev.ebb.worker.ownership.compat;

import org.jspecify.annotations.NullMarked;
