/** Splits a script into statements, and parses all but their queries. */
@NullMarked
package dev.ebb.sql.compiler.script;

import org.jspecify.annotations.NullMarked;
