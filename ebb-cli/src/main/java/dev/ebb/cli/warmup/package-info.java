/** A private cluster within a new worker's process, which makes the JVM compile a record's path. */
@NullMarked
package dev.ebb.cli.warmup;

import org.jspecify.annotations.NullMarked;
