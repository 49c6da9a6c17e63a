/**
 * The kinds of keyed state. A descriptor's name identifies the state within its stage, and a value
 * is stored as it is when it is written.
 */
@NullMarked
package dev.ebb.api.state;

import org.jspecify.annotations.NullMarked;
