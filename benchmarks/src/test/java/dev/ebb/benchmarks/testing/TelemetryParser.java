package dev.ebb.benchmarks.testing;

import dev.ebb.benchmarks.workload.Event;
import dev.ebb.benchmarks.workload.Fence;
import dev.ebb.benchmarks.workload.Point;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The input rules of the specification. The checker needs no parser, because it has the events. */
public final class TelemetryParser {
  private static final long MAX_LONG_FIELD = 1L << 53;

  private TelemetryParser() {}

  public static Event parseEvent(String key, String value) {
    try {
      JsonNode json = JsonMapper.shared().readTree(value);
      int truck = readInt(json, "truck");
      return switch (json.has("type") ? json.get("type").stringValue() : "position") {
        case "position" -> parsePosition(truck, json);
        case "assignment" ->
            new Event.Assignment(
                truck,
                readInt(json, "driver"),
                readInt(json, "depot"),
                readInt(json, "region"),
                readInt(json, "limit"));
        case "leg" -> parseLeg(truck, json);
        default -> throw new IllegalArgumentException("unknown type");
      };
    } catch (IllegalArgumentException | JacksonException _) {
      return new Event.Invalid(Integer.parseInt(key), value);
    }
  }

  public static List<Fence> parseFences(Path file) {
    var fences = new ArrayList<Fence>();
    for (JsonNode feature : JsonMapper.shared().readTree(file).get("features")) {
      JsonNode coordinates = feature.at("/geometry/coordinates");
      List<Fence.Polygon> polygons =
          feature.at("/geometry/type").asString().equals("Polygon")
              ? List.of(parsePolygon(coordinates))
              : coordinates.valueStream().map(TelemetryParser::parsePolygon).toList();
      JsonNode properties = feature.get("properties");
      fences.add(new Fence(readInt(properties, "id"), readInt(properties, "limit"), polygons));
    }
    return fences;
  }

  private static Fence.Polygon parsePolygon(JsonNode coordinates) {
    List<List<Point>> rings = coordinates.valueStream().map(TelemetryParser::parseRing).toList();
    return new Fence.Polygon(rings.getFirst(), rings.subList(1, rings.size()));
  }

  private static List<Point> parseRing(JsonNode pairs) {
    return pairs
        .valueStream()
        .map(pair -> createPoint(pair.get(1).doubleValue(), pair.get(0).doubleValue()))
        .toList();
  }

  private static Event parsePosition(int truck, JsonNode json) {
    return new Event.Position(
        truck,
        readInteger(json, "seq", MAX_LONG_FIELD),
        readInteger(json, "ts", MAX_LONG_FIELD),
        createPoint(readNumber(json, "lat", -90, 90), readNumber(json, "lon", -180, 180)),
        (int) Math.round(readNumber(json, "speed", 0, 400) * 10),
        json.path("heading").asInt(0),
        readInt(json, "waypoint"));
  }

  private static Event parseLeg(int truck, JsonNode json) {
    ByteBuffer points =
        ByteBuffer.wrap(Base64.getDecoder().decode(json.required("points").stringValue()));
    if (points.capacity() != 2_048) {
      throw new IllegalArgumentException("points has " + points.capacity() + " bytes");
    }
    return new Event.Leg(
        truck,
        readInt(json, "leg"),
        i -> new Point(points.getInt(8 * i), points.getInt(8 * i + 4)));
  }

  private static Point createPoint(double latitude, double longitude) {
    return new Point((int) Math.round(latitude * 1e6), (int) Math.round(longitude * 1e6));
  }

  private static int readInt(JsonNode json, String name) {
    return (int) readInteger(json, name, Integer.MAX_VALUE);
  }

  private static long readInteger(JsonNode json, String name, long max) {
    double value = readNumber(json, name, 0, max);
    if (value != Math.rint(value)) {
      throw new IllegalArgumentException(name + " is not an integer");
    }
    return (long) value;
  }

  private static double readNumber(JsonNode json, String name, double min, double max) {
    JsonNode node = json.required(name);
    if (!node.isNumber() || node.doubleValue() < min || node.doubleValue() > max) {
      throw new IllegalArgumentException(name + " is not a number in range");
    }
    return node.doubleValue();
  }
}
