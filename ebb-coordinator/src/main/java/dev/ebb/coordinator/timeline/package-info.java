/** The history of costs and events that operators see. */
@NullMarked
package dev.ebb.coordinator.timeline;

import org.jspecify.annotations.NullMarked;
