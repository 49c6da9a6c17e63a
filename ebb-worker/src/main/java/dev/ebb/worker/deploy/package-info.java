/** Turns a pipeline's jar into the chains and tasks that a cluster runs. */
@NullMarked
package dev.ebb.worker.deploy;

import org.jspecify.annotations.NullMarked;
