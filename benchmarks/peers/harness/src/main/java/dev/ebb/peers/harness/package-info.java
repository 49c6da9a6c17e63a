/** Starts an engine on this machine, runs the checked workload against it, and prints its cost. */
@NullMarked
package dev.ebb.peers.harness;

import org.jspecify.annotations.NullMarked;
