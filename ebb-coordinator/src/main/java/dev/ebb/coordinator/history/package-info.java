/** Detects that the coordinators have lost committed metadata. */
@NullMarked
package dev.ebb.coordinator.history;

import org.jspecify.annotations.NullMarked;
