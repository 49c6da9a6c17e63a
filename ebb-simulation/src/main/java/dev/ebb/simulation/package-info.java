/** A deterministic clock, network, disk and object store, for tests of protocol logic. */
@NullMarked
package dev.ebb.simulation;

import org.jspecify.annotations.NullMarked;
