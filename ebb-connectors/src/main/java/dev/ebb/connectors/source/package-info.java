/** Copies a Kafka topic into an input topic. */
@NullMarked
package dev.ebb.connectors.source;

import org.jspecify.annotations.NullMarked;
