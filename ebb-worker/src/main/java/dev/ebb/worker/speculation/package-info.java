/** Runs samples of tasks' inputs without any effect, to compile or compare versions. */
@NullMarked
package dev.ebb.worker.speculation;

import org.jspecify.annotations.NullMarked;
