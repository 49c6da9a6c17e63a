/** The scheduling of a worker's background work. */
@NullMarked
package dev.ebb.cluster.background;

import org.jspecify.annotations.NullMarked;
