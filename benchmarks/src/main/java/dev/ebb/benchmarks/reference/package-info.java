/**
 * A sequential implementation of the fleet pipeline's specification, which shares no code with any
 * engine.
 */
@NullMarked
package dev.ebb.benchmarks.reference;

import org.jspecify.annotations.NullMarked;
