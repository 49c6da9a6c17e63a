/** Packs numbers and encoded records by column, for frames and the log. */
@NullMarked
package dev.ebb.runtime.packing;

import org.jspecify.annotations.NullMarked;
