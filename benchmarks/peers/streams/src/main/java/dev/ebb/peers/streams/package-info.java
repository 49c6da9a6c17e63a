/** The fleet pipeline on Kafka Streams. */
@NullMarked
package dev.ebb.peers.streams;

import org.jspecify.annotations.NullMarked;
