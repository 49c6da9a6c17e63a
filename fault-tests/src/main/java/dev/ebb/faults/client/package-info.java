/** Kafka producers and consumers that record a history. */
@NullMarked
package dev.ebb.faults.client;

import org.jspecify.annotations.NullMarked;
