/** Checks that faults change no result of producers that send their records in order. */
@NullMarked
package dev.ebb.simulated.ordered;

import org.jspecify.annotations.NullMarked;
