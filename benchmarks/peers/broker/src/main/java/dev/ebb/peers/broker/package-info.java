/** An Apache Kafka broker, without the scripts of Kafka's distribution. */
@NullMarked
package dev.ebb.peers.broker;

import org.jspecify.annotations.NullMarked;
