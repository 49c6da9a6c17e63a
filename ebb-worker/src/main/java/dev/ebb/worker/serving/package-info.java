/** Serves clients' writes and reads of topics and state from a worker's tasks. */
@NullMarked
package dev.ebb.worker.serving;

import org.jspecify.annotations.NullMarked;
