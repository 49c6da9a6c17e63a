/** Tracks, describes and skips the calls of user code. */
@NullMarked
package dev.ebb.runtime.call;

import org.jspecify.annotations.NullMarked;
