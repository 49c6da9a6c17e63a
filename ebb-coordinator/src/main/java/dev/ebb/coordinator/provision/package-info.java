/** Starting and releasing workers. */
@NullMarked
package dev.ebb.coordinator.provision;

import org.jspecify.annotations.NullMarked;
