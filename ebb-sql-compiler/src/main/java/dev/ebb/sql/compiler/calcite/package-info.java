/**
 * Parses queries, resolves their names and converts them to operators. No other package uses
 * Calcite.
 */
@NullMarked
package dev.ebb.sql.compiler.calcite;

import org.jspecify.annotations.NullMarked;
