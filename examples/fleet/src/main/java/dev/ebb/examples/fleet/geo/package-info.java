/** Distances and geofences. */
@NullMarked
package dev.ebb.examples.fleet.geo;

import org.jspecify.annotations.NullMarked;
