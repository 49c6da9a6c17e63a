/** The fleet pipeline and its stages. */
@NullMarked
package dev.ebb.examples.fleet;

import org.jspecify.annotations.NullMarked;
