/** The evaluation of scalar expressions. */
@NullMarked
package dev.ebb.sql.expression;

import org.jspecify.annotations.NullMarked;
