/** The Kafka sink, and the settings of Kafka's clients. */
@NullMarked
package dev.ebb.connectors.kafka;

import org.jspecify.annotations.NullMarked;
