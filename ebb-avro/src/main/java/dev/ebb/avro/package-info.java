/** The Avro format for pipelines. */
@NullMarked
package dev.ebb.avro;

import org.jspecify.annotations.NullMarked;
