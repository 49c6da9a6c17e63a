/** Watermarks as values, and how those of many partitions and tasks combine. */
@NullMarked
package dev.ebb.runtime.watermark;

import org.jspecify.annotations.NullMarked;
