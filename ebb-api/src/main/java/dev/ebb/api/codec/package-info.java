/** Binary encodings of records, keys and state. */
@NullMarked
package dev.ebb.api.codec;

import org.jspecify.annotations.NullMarked;
