/** Runs the cluster's connectors on a worker. */
@NullMarked
package dev.ebb.connectors;

import org.jspecify.annotations.NullMarked;
