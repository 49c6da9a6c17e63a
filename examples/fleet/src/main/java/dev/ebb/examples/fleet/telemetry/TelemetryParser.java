package dev.ebb.examples.fleet.telemetry;

import static dev.ebb.examples.fleet.geo.Microdegrees.MAX_LATITUDE_DEGREES;
import static dev.ebb.examples.fleet.geo.Microdegrees.MAX_LONGITUDE_DEGREES;

import dev.ebb.api.codec.Bytes;
import dev.ebb.examples.fleet.geo.Microdegrees;
import dev.ebb.examples.fleet.geo.Projection;
import dev.ebb.examples.fleet.telemetry.Telemetry.Leg;
import dev.ebb.examples.fleet.telemetry.Telemetry.Position;
import dev.ebb.examples.fleet.telemetry.Telemetry.Reassignment;
import java.util.Base64;
import org.jspecify.annotations.Nullable;

/** Applies the input rules to JSON values. Not thread-safe. */
public final class TelemetryParser {
  private static final long MAX_SEQ_AND_TIMESTAMP = 1L << 53;
  private static final int MAX_SPEED_KMH = 400;
  private static final int LEG_BYTES = Leg.POINT_COUNT * Projection.POINT_BYTES;

  private final FieldValues values = new FieldValues();
  private final FlatJsonScanner scanner = new FlatJsonScanner(values);

  public Telemetry parseTelemetry(@Nullable Bytes json) throws InvalidTelemetryException {
    if (json == null) {
      throw new InvalidTelemetryException("the record has no value");
    }
    if (!scanner.scanObject(json)) {
      JacksonReader.readFields(json, values);
    }
    String type =
        values.isMissing(Field.TYPE) ? "position" : values.getString(Field.TYPE).decodeUtf8();
    return switch (type) {
      case "position" -> createPosition();
      case "assignment" -> new Reassignment(values.getInt(Field.TRUCK), createAssignment());
      case "leg" -> new Leg(values.getInt(Field.TRUCK), values.getInt(Field.LEG), decodePoints());
      default ->
          throw new InvalidTelemetryException("field 'type' must be position, assignment or leg");
    };
  }

  private Position createPosition() throws InvalidTelemetryException {
    return new Position(
        values.getInt(Field.TRUCK),
        values.getLong(Field.SEQ, MAX_SEQ_AND_TIMESTAMP),
        values.getLong(Field.TS, MAX_SEQ_AND_TIMESTAMP),
        getCoordinate(Field.LAT, MAX_LATITUDE_DEGREES),
        getCoordinate(Field.LON, MAX_LONGITUDE_DEGREES),
        (int) Math.round(values.getDouble(Field.SPEED, 0, MAX_SPEED_KMH) * 10),
        values.getInt(Field.WAYPOINT));
  }

  private Assignment createAssignment() throws InvalidTelemetryException {
    return new Assignment(
        values.getInt(Field.DRIVER),
        values.getInt(Field.DEPOT),
        values.getInt(Field.REGION),
        values.getInt(Field.LIMIT));
  }

  private int getCoordinate(Field field, int maxDegrees) throws InvalidTelemetryException {
    return Microdegrees.fromDegrees(values.getDouble(field, -maxDegrees, maxDegrees));
  }

  private Bytes decodePoints() throws InvalidTelemetryException {
    byte[] points;
    try {
      points = Base64.getDecoder().decode(values.getString(Field.POINTS).toByteArray());
    } catch (IllegalArgumentException e) {
      throw new InvalidTelemetryException("field 'points' is not Base64: " + e.getMessage());
    }
    if (points.length != LEG_BYTES) {
      throw new InvalidTelemetryException(
          "field 'points' has " + points.length + " bytes, expected " + LEG_BYTES);
    }
    return Bytes.wrap(points);
  }
}
