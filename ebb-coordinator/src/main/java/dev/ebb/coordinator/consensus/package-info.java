/** Agreement among the coordinators on a sequence of entries. */
@NullMarked
package dev.ebb.coordinator.consensus;

import org.jspecify.annotations.NullMarked;
