/** Finds what delays the pipeline: the input, the key, the stage and the error. */
@NullMarked
package dev.ebb.coordinator.diagnosis;

import org.jspecify.annotations.NullMarked;
