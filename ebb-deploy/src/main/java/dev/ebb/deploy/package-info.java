/** Loads a pipeline's versions from their jars, and checks a new one against the current one. */
@NullMarked
package dev.ebb.deploy;

import org.jspecify.annotations.NullMarked;
