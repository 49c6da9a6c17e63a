/** The pipeline that runs the plan of a SQL script. */
@NullMarked
package dev.ebb.sql;

import org.jspecify.annotations.NullMarked;
