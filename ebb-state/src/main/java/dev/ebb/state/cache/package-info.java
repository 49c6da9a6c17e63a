/** The off-heap write-back cache. */
@NullMarked
package dev.ebb.state.cache;

import org.jspecify.annotations.NullMarked;
