package dev.ebb.examples.fleet.telemetry;

import java.util.Locale;

/** The JSON fields that the pipeline reads. */
enum Field {
  TYPE,
  TRUCK,
  SEQ,
  TS,
  LAT,
  LON,
  SPEED,
  WAYPOINT,
  DRIVER,
  DEPOT,
  REGION,
  LIMIT,
  LEG,
  POINTS;

  final String jsonName = name().toLowerCase(Locale.ROOT);

  @SuppressWarnings("EnumOrdinal") // Indexes arrays in memory only.
  final int index = ordinal();
}
