/** Reads the values that earlier versions of a pipeline wrote. */
@NullMarked
package dev.ebb.runtime.schema;

import org.jspecify.annotations.NullMarked;
