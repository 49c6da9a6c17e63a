/** The pipeline under test, whose outputs reveal every change of its state. */
@NullMarked
package dev.ebb.faults.pipeline;

import org.jspecify.annotations.NullMarked;
