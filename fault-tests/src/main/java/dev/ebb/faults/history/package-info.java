/** The record of what clients sent and received. */
@NullMarked
package dev.ebb.faults.history;

import org.jspecify.annotations.NullMarked;
