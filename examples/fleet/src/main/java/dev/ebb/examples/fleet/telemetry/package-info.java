/** The pipeline's input and its parser. */
@NullMarked
package dev.ebb.examples.fleet.telemetry;

import org.jspecify.annotations.NullMarked;
