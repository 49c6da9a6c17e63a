/** The replicated log. docs/log.md describes its protocol and its stored format. */
@NullMarked
package dev.ebb.log;

import org.jspecify.annotations.NullMarked;
