package dev.ebb.benchmarks.generator;

import dev.ebb.benchmarks.workload.Event;
import dev.ebb.benchmarks.workload.Point;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Base64;

/** Formats events as JSON. An instance belongs to one thread. */
public final class EventEncoder {
  private final StringBuilder json = new StringBuilder();

  /** Returns the record key of a truck's events. */
  public static byte[] encodeKey(int truck) {
    return Integer.toString(truck).getBytes(StandardCharsets.UTF_8);
  }

  public byte[] encodeValue(Event event) {
    json.setLength(0);
    switch (event) {
      case Event.Position position -> appendPosition(position);
      case Event.Assignment assignment -> appendAssignment(assignment);
      case Event.Leg leg -> appendLeg(leg);
      case Event.Invalid invalid -> json.append(invalid.value());
    }
    return json.toString().getBytes(StandardCharsets.UTF_8);
  }

  private void appendPosition(Event.Position position) {
    json.append("{\"truck\":").append(position.truck());
    json.append(",\"seq\":").append(position.seq());
    json.append(",\"ts\":").append(position.timestamp());
    json.append(",\"lat\":");
    appendDegrees(position.point().latitude());
    json.append(",\"lon\":");
    appendDegrees(position.point().longitude());
    json.append(",\"speed\":")
        .append(position.speed() / 10)
        .append('.')
        .append(position.speed() % 10);
    json.append(",\"heading\":").append(position.heading());
    json.append(",\"waypoint\":").append(position.waypoint()).append('}');
  }

  private void appendDegrees(int microdegrees) {
    if (microdegrees < 0) {
      json.append('-');
    }
    int magnitude = Math.abs(microdegrees);
    json.append(magnitude / 1_000_000);
    // A leading 1 pads the fraction to six digits, and is then replaced by the decimal point.
    int pointIndex = json.length();
    json.append(1_000_000 + magnitude % 1_000_000).setCharAt(pointIndex, '.');
  }

  private void appendAssignment(Event.Assignment assignment) {
    json.append("{\"type\":\"assignment\",\"truck\":").append(assignment.truck());
    json.append(",\"driver\":").append(assignment.driver());
    json.append(",\"depot\":").append(assignment.depot());
    json.append(",\"region\":").append(assignment.region());
    json.append(",\"limit\":").append(assignment.limit()).append('}');
  }

  private void appendLeg(Event.Leg leg) {
    ByteBuffer points = ByteBuffer.allocate(Event.Leg.WAYPOINT_COUNT * 2 * Integer.BYTES);
    for (int i = 0; i < Event.Leg.WAYPOINT_COUNT; i++) {
      Point point = leg.waypoints().apply(i);
      points.putInt(point.latitude()).putInt(point.longitude());
    }
    json.append("{\"type\":\"leg\",\"truck\":").append(leg.truck());
    json.append(",\"leg\":").append(leg.leg());
    json.append(",\"points\":\"").append(Base64.getEncoder().encodeToString(points.array()));
    json.append("\"}");
  }
}
