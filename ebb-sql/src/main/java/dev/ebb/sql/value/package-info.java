/** SQL values as Java objects: their ranges, text, order and codecs. */
@NullMarked
package dev.ebb.sql.value;

import org.jspecify.annotations.NullMarked;
