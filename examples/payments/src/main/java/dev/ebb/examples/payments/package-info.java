/** Settles orders against payments, with a two-input stage, timers and a time to live. */
@NullMarked
package dev.ebb.examples.payments;

import org.jspecify.annotations.NullMarked;
