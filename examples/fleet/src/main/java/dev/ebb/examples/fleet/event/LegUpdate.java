package dev.ebb.examples.fleet.event;

import dev.ebb.examples.fleet.telemetry.Telemetry;

/**
 * A leg on its way to the deviation stage. It takes the path of the positions, to stay in order
 * with them.
 */
public record LegUpdate(Telemetry.Leg leg) implements Enriched, Geofenced {}
