/** The watermarks of earlier releases, which traveled as handoffs. Only replays use them. */
@NullMarked
package dev.ebb.runtime.watermark.compat;

import org.jspecify.annotations.NullMarked;
