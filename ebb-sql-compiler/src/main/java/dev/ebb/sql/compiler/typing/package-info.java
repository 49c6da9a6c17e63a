/** The functions in scope, with Flink's rules for their types. */
@NullMarked
package dev.ebb.sql.compiler.typing;

import org.jspecify.annotations.NullMarked;
