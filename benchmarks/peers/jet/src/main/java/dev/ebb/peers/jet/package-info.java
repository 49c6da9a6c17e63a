/** The fleet pipeline on Hazelcast's Jet engine. */
@NullMarked
package dev.ebb.peers.jet;

import org.jspecify.annotations.NullMarked;
