/** Compiles a SQL script into a plan, and checks it against the deployed one. */
@NullMarked
package dev.ebb.sql.compiler;

import org.jspecify.annotations.NullMarked;
