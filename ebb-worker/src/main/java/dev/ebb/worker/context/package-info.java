/** What all parts of a task share: its phase, and the services of its worker and pipeline. */
@NullMarked
package dev.ebb.worker.context;

import org.jspecify.annotations.NullMarked;
