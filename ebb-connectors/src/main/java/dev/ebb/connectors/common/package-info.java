/** What sources and sinks share. */
@NullMarked
package dev.ebb.connectors.common;

import org.jspecify.annotations.NullMarked;
