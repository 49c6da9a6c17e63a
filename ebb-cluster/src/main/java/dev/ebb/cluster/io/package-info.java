/** The clock, network and disk as interfaces, so that protocol logic also runs in a simulation. */
@NullMarked
package dev.ebb.cluster.io;

import org.jspecify.annotations.NullMarked;
