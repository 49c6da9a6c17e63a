/** Packs numbers and encoded records by column, for frames and the log. */
@NullMarked
package dev.ebb.worker.packing;

import org.jspecify.annotations.NullMarked;
