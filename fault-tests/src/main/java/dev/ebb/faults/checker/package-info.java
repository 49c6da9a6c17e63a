/** Checks a history against Ebb's promises. */
@NullMarked
package dev.ebb.faults.checker;

import org.jspecify.annotations.NullMarked;
