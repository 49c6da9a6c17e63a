/** Turns a pipeline's stages into the chains and tasks that a cluster runs. */
@NullMarked
package dev.ebb.runtime.graph;

import org.jspecify.annotations.NullMarked;
