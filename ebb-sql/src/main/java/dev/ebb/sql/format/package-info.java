/** The JSON forms of rows and changes in topics. */
@NullMarked
package dev.ebb.sql.format;

import org.jspecify.annotations.NullMarked;
