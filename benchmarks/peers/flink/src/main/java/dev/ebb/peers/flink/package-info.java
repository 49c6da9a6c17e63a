/** The fleet pipeline on a standalone Flink cluster. */
@NullMarked
package dev.ebb.peers.flink;

import org.jspecify.annotations.NullMarked;
