/** The Kafka wire protocol, served from a worker's topics on the worker's own loop. */
@NullMarked
package dev.ebb.gateway.kafka;

import org.jspecify.annotations.NullMarked;
