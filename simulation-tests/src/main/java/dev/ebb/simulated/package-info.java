/** Seeded scenarios, and the command that runs many of them. */
@NullMarked
package dev.ebb.simulated;

import org.jspecify.annotations.NullMarked;
