/**
 * The interface of sinks, which copy an output topic to another system. See
 * docs/reference/connectors.md.
 */
@NullMarked
package dev.ebb.api.sink;

import org.jspecify.annotations.NullMarked;
