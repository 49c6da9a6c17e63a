/** A query's operators before filters are moved and unused columns are dropped. */
@NullMarked
package dev.ebb.sql.compiler.logical;

import org.jspecify.annotations.NullMarked;
