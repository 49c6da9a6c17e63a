/** The functions of a statement's stages, which turn changes of rows into changes of results. */
@NullMarked
package dev.ebb.sql.operator;

import org.jspecify.annotations.NullMarked;
