/** Kafka's classic consumer group protocol, with the groups stored by the coordinators. */
@NullMarked
package dev.ebb.gateway.group;

import org.jspecify.annotations.NullMarked;
