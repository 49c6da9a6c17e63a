/** The measurements in a worker's reports. */
@NullMarked
package dev.ebb.worker.metrics;

import org.jspecify.annotations.NullMarked;
