/** Implementations of the object store. */
@NullMarked
package dev.ebb.state.objects;

import org.jspecify.annotations.NullMarked;
