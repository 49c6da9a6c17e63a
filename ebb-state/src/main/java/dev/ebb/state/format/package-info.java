/** The stored format of runs: entries, blocks, the index and the filter. */
@NullMarked
package dev.ebb.state.format;

import org.jspecify.annotations.NullMarked;
