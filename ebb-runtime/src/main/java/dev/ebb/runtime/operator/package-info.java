/** Runs a chain's user code on one task's inputs, deterministically. */
@NullMarked
package dev.ebb.runtime.operator;

import org.jspecify.annotations.NullMarked;
