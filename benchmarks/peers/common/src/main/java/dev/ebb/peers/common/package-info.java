/** Runs the example's own stage functions in another engine, behind a write-back state cache. */
@NullMarked
package dev.ebb.peers.common;

import org.jspecify.annotations.NullMarked;
