/** Compares and generates the JSON values that the first three releases stored. */
@NullMarked
package dev.ebb.runtime.schema.compat;

import org.jspecify.annotations.NullMarked;
