/** The records that pass between stages, and the outputs. */
@NullMarked
package dev.ebb.examples.fleet.event;

import org.jspecify.annotations.NullMarked;
