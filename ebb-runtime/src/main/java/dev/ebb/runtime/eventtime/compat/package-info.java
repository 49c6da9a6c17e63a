/** How earlier releases derived and stored a partition's watermark. Their logs replay with it. */
@NullMarked
package dev.ebb.runtime.eventtime.compat;

import org.jspecify.annotations.NullMarked;
