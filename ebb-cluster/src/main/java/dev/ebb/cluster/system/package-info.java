/** The event loop, network and disk of a real Linux machine. */
@NullMarked
package dev.ebb.cluster.system;

import org.jspecify.annotations.NullMarked;
