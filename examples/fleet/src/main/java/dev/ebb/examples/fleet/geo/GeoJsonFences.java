package dev.ebb.examples.fleet.geo;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalInt;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Reads fences from a GeoJSON FeatureCollection of Polygons and MultiPolygons. */
public final class GeoJsonFences {
  private static final int MIN_VERTEX_COUNT = 3;

  private GeoJsonFences() {}

  /**
   * Returns one fence per polygon, in the order of the document.
   *
   * @throws IllegalArgumentException if the document is invalid; the message names the feature
   */
  public static List<Fence> parseFences(byte[] geoJson) {
    JsonNode features = parseDocument(geoJson).path("features");
    if (!features.isArray()) {
      throw new IllegalArgumentException("fences: expected a FeatureCollection with 'features'");
    }
    var fences = new ArrayList<Fence>();
    var ids = new HashSet<Integer>();
    for (int index = 0; index < features.size(); index++) {
      try {
        List<Fence> polygons = parseFeature(features.get(index));
        int id = polygons.getFirst().id();
        if (!ids.add(id)) {
          throw new IllegalArgumentException("an earlier feature has the same id, " + id);
        }
        fences.addAll(polygons);
      } catch (IllegalArgumentException e) {
        throw new IllegalArgumentException("fences: features[" + index + "]: " + e.getMessage(), e);
      }
    }
    return List.copyOf(fences);
  }

  private static JsonNode parseDocument(byte[] geoJson) {
    try {
      return JsonMapper.shared().readTree(geoJson);
    } catch (JacksonException e) {
      String line = e.getLocation() == null ? "" : "line " + e.getLocation().getLineNr() + ": ";
      throw new IllegalArgumentException(
          "fences: " + line + "invalid JSON: " + e.getOriginalMessage(), e);
    }
  }

  private static List<Fence> parseFeature(JsonNode feature) {
    int id = parseProperty(feature, "id", 1);
    int limitKmh = parseProperty(feature, "limit", 0);
    JsonNode geometry = feature.path("geometry");
    JsonNode coordinates = geometry.path("coordinates");
    List<JsonNode> polygons =
        switch (geometry.path("type").stringValue("")) {
          case "Polygon" -> List.of(coordinates);
          case "MultiPolygon" -> coordinates.valueStream().toList();
          case null, default -> List.of();
        };
    if (polygons.isEmpty()) {
      throw new IllegalArgumentException(
          "fence " + id + " must be a Polygon or a non-empty MultiPolygon");
    }
    return polygons.stream().map(rings -> parsePolygon(id, limitKmh, rings)).toList();
  }

  private static Fence parsePolygon(int id, int limitKmh, JsonNode rings) {
    int[][] holes =
        rings.valueStream().skip(1).map(hole -> parseRing(id, hole)).toArray(int[][]::new);
    return Fence.create(id, limitKmh, parseRing(id, rings.path(0)), holes);
  }

  private static int[] parseRing(int id, JsonNode vertices) {
    if (!vertices.isArray() || vertices.size() < MIN_VERTEX_COUNT) {
      throw new IllegalArgumentException(
          "each ring of fence " + id + " must have at least " + MIN_VERTEX_COUNT + " vertices");
    }
    var ring = new int[2 * vertices.size()];
    for (int index = 0; index < vertices.size(); index++) {
      JsonNode vertex = vertices.get(index);
      if (!isCoordinate(vertex.path(0), Microdegrees.MAX_LONGITUDE_DEGREES)
          || !isCoordinate(vertex.path(1), Microdegrees.MAX_LATITUDE_DEGREES)) {
        throw new IllegalArgumentException(
            "fence " + id + " has the vertex " + vertex + ", which is not [longitude, latitude]");
      }
      ring[2 * index] = Microdegrees.fromDegrees(vertex.get(1).doubleValue());
      ring[2 * index + 1] = Microdegrees.fromDegrees(vertex.get(0).doubleValue());
    }
    return ring;
  }

  private static int parseProperty(JsonNode feature, String name, int minimum) {
    JsonNode value = feature.path("properties").path(name);
    OptionalInt number = parseInteger(value);
    if (number.isEmpty() || number.getAsInt() < minimum) {
      throw new IllegalArgumentException(
          "property '%s' must be an integer from %d to %d, but is %s"
              .formatted(
                  name, minimum, Integer.MAX_VALUE, value.isMissingNode() ? "missing" : value));
    }
    return number.getAsInt();
  }

  /** Returns the value of a JSON number or a quoted one, if that is exactly an {@code int}. */
  private static OptionalInt parseInteger(JsonNode value) {
    try {
      return OptionalInt.of(new BigDecimal(value.asString("").strip()).intValueExact());
    } catch (NumberFormatException | ArithmeticException _) {
      return OptionalInt.empty();
    }
  }

  private static boolean isCoordinate(JsonNode value, int maxDegrees) {
    return value.isNumber() && Math.abs(value.doubleValue(Double.NaN)) <= maxDegrees;
  }
}
