/** The encoding of the records that one task sends to another. */
@NullMarked
package dev.ebb.runtime.handoff;

import org.jspecify.annotations.NullMarked;
