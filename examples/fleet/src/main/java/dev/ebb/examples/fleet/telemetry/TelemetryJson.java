package dev.ebb.examples.fleet.telemetry;

import static dev.ebb.examples.fleet.geo.Microdegrees.MAX_LATITUDE_DEGREES;
import static dev.ebb.examples.fleet.geo.Microdegrees.MAX_LONGITUDE_DEGREES;

import dev.ebb.api.Format;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.DecodingException;
import dev.ebb.examples.fleet.geo.Microdegrees;
import dev.ebb.examples.fleet.geo.Projection;
import dev.ebb.json.Json;
import org.jspecify.annotations.Nullable;

/** A record of the {@code telemetry} topic, as a truck sends it. */
public sealed interface TelemetryJson {
  Format<TelemetryJson> FORMAT =
      Json.createUnionFormat(TelemetryJson.class, "type", Position.class);

  /**
   * Applies the input rules.
   *
   * @throws DecodingException if a field is out of its range
   */
  Telemetry toTelemetry();

  /** In degrees and km/h. */
  record Position(int truck, long seq, long ts, double lat, double lon, double speed, int waypoint)
      implements TelemetryJson {
    private static final long MAX_SEQ_AND_TIMESTAMP = 1L << 53;
    private static final int MAX_SPEED_KMH = 400;

    @Override
    public Telemetry toTelemetry() {
      return new Telemetry.Position(
          checkNonNegative("truck", truck),
          checkInteger("seq", seq, MAX_SEQ_AND_TIMESTAMP),
          checkInteger("ts", ts, MAX_SEQ_AND_TIMESTAMP),
          Microdegrees.fromDegrees(
              checkNumber("lat", lat, -MAX_LATITUDE_DEGREES, MAX_LATITUDE_DEGREES)),
          Microdegrees.fromDegrees(
              checkNumber("lon", lon, -MAX_LONGITUDE_DEGREES, MAX_LONGITUDE_DEGREES)),
          (int) Math.round(checkNumber("speed", speed, 0, MAX_SPEED_KMH) * 10),
          checkNonNegative("waypoint", waypoint));
    }
  }

  /** With {@code limit} in km/h. */
  record Assignment(int truck, int driver, int depot, int region, int limit)
      implements TelemetryJson {
    @Override
    public Telemetry toTelemetry() {
      return new Telemetry.Reassignment(
          checkNonNegative("truck", truck),
          new dev.ebb.examples.fleet.telemetry.Assignment(
              checkNonNegative("driver", driver),
              checkNonNegative("depot", depot),
              checkNonNegative("region", region),
              checkNonNegative("limit", limit)));
    }
  }

  /** With {@code points} in Base64. */
  record Leg(int truck, int leg, byte @Nullable [] points) implements TelemetryJson {
    private static final int LEG_BYTES = Telemetry.Leg.POINT_COUNT * Projection.POINT_BYTES;

    @Override
    public Telemetry toTelemetry() {
      Bytes content = points == null ? Bytes.EMPTY : Bytes.wrap(points);
      if (content.length() != LEG_BYTES) {
        throw new DecodingException(
            "field 'points' has " + content.length() + " bytes, expected " + LEG_BYTES);
      }
      return new Telemetry.Leg(
          checkNonNegative("truck", truck), checkNonNegative("leg", leg), content);
    }
  }

  private static int checkNonNegative(String name, int value) {
    return (int) checkInteger(name, value, Integer.MAX_VALUE);
  }

  private static long checkInteger(String name, long value, long maximum) {
    if (value < 0 || value > maximum) {
      throw new DecodingException("field '" + name + "' must be an integer from 0 to " + maximum);
    }
    return value;
  }

  private static double checkNumber(String name, double value, int minimum, int maximum) {
    if (!(value >= minimum && value <= maximum)) {
      throw new DecodingException(
          "field '" + name + "' must be a number from " + minimum + " to " + maximum);
    }
    return value;
  }
}
