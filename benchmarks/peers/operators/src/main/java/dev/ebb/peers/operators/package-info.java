/** Runs the same generated events through Ebb's operators and Flink's, and compares the results. */
@NullMarked
package dev.ebb.peers.operators;

import org.jspecify.annotations.NullMarked;
