/** Derives an input partition's watermark from its producers, its connectors and its stalls. */
@NullMarked
package dev.ebb.runtime.eventtime;

import org.jspecify.annotations.NullMarked;
