/** Carries watermarks between workers, in two messages per worker and interval. */
@NullMarked
package dev.ebb.worker.watermark;

import org.jspecify.annotations.NullMarked;
