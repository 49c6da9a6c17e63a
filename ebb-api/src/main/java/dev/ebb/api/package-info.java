/** The pipeline API: streams, stages and the functions that they run. */
@NullMarked
package dev.ebb.api;

import org.jspecify.annotations.NullMarked;
