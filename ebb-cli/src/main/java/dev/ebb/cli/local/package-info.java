/** A cluster of processes on one machine, and their supervisor. */
@NullMarked
package dev.ebb.cli.local;

import org.jspecify.annotations.NullMarked;
