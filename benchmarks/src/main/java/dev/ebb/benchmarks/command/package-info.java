/** The commands, their options and their console output. */
@NullMarked
package dev.ebb.benchmarks.command;

import org.jspecify.annotations.NullMarked;
