/** The commands that show and replay dead letters. */
@NullMarked
package dev.ebb.cli.deadletter;

import org.jspecify.annotations.NullMarked;
