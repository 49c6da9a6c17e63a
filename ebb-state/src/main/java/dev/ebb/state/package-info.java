/** Keyed state: a write-back cache over immutable run files. */
@NullMarked
package dev.ebb.state;

import org.jspecify.annotations.NullMarked;
