/** Reads the parsed records in the logs of earlier releases. */
@NullMarked
package dev.ebb.runtime.packing.compat;

import org.jspecify.annotations.NullMarked;
