package dev.ebb.examples.fleet.event;

import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;

/** The output of the geofence stage. */
public sealed interface Geofenced permits GeofencedPosition, LegUpdate {
  Codec<Geofenced> CODEC = Codecs.ofSealed(Geofenced.class);
}
