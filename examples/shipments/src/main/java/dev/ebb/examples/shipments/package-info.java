/** From Avro in Kafka, through a join in event time, to PostgreSQL and a webhook. */
@NullMarked
package dev.ebb.examples.shipments;

import org.jspecify.annotations.NullMarked;
