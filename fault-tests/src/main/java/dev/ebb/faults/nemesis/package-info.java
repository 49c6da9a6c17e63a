/** Chooses and injects faults. */
@NullMarked
package dev.ebb.faults.nemesis;

import org.jspecify.annotations.NullMarked;
