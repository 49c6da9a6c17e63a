/** A producer and consumers that check every answer. */
@NullMarked
package dev.ebb.simulated.client;

import org.jspecify.annotations.NullMarked;
