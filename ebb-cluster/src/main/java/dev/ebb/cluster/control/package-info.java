/** What a node and the coordinators say to each other. */
@NullMarked
package dev.ebb.cluster.control;

import org.jspecify.annotations.NullMarked;
