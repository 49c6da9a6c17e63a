/** Reads the metadata that earlier releases stored. */
@NullMarked
package dev.ebb.cluster.metadata.compat;

import org.jspecify.annotations.NullMarked;
