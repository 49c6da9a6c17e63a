/** The open-loop load generator, on the standard Kafka producer. */
@NullMarked
package dev.ebb.benchmarks.generator;

import org.jspecify.annotations.NullMarked;
