/** Passes an output topic to a {@link dev.ebb.api.sink.Sink}. */
@NullMarked
package dev.ebb.connectors.sink;

import org.jspecify.annotations.NullMarked;
