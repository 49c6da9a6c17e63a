/** Admits producers' batches and slices to a task, and answers them. */
@NullMarked
package dev.ebb.worker.ingress;

import org.jspecify.annotations.NullMarked;
