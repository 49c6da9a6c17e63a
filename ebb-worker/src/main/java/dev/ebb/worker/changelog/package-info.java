/** Logs what a block has changed in place of its slices, where that is much smaller. */
@NullMarked
package dev.ebb.worker.changelog;

import org.jspecify.annotations.NullMarked;
