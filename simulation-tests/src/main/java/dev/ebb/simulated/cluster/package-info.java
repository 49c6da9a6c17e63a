/** The production classes, wired into a cluster of simulated machines. */
@NullMarked
package dev.ebb.simulated.cluster;

import org.jspecify.annotations.NullMarked;
