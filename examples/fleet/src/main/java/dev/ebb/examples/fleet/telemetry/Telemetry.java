package dev.ebb.examples.fleet.telemetry;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;

/** A valid record of the {@code telemetry} topic. */
public sealed interface Telemetry {
  Codec<Telemetry> CODEC = Codecs.ofSealed(Telemetry.class);

  int truck();

  /**
   * A truck's location, with {@code lat} and {@code lon} in microdegrees.
   *
   * @param speed in tenths of km/h
   */
  record Position(int truck, long seq, long timestampMs, int lat, int lon, int speed, int waypoint)
      implements Telemetry {}

  /** Applies to the truck's later positions. */
  record Reassignment(int truck, Assignment assignment) implements Telemetry {}

  /** A part of the truck's route, as a polyline of {@link #POINT_COUNT} points. */
  record Leg(int truck, int number, Bytes points) implements Telemetry {
    public static final int POINT_COUNT = 256;
  }
}
