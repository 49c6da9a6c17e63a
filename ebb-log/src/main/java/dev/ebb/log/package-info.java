/** The replicated log. docs/internals/log.md describes its protocol and its stored format. */
@NullMarked
package dev.ebb.log;

import org.jspecify.annotations.NullMarked;
