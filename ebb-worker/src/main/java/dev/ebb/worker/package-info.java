/** A worker: the part of a node that runs tasks. */
@NullMarked
package dev.ebb.worker;

import org.jspecify.annotations.NullMarked;
