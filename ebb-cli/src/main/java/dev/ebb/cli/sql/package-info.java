/** Reads SQL scripts, and has them compiled. */
@NullMarked
package dev.ebb.cli.sql;

import org.jspecify.annotations.NullMarked;
