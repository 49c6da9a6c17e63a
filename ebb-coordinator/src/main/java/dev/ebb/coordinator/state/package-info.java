/** The replicated metadata, as a deterministic function of the committed commands. */
@NullMarked
package dev.ebb.coordinator.state;

import org.jspecify.annotations.NullMarked;
