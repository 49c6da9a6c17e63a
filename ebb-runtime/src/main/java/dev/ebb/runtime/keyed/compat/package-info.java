/**
 * The keyed state of earlier releases. {@link dev.ebb.runtime.keyed.compat.StateUpgrade} is its
 * entry point.
 */
@NullMarked
package dev.ebb.runtime.keyed.compat;

import org.jspecify.annotations.NullMarked;
