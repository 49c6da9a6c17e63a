package dev.ebb.benchmarks.workload;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Writes the GeoJSON file that the pipeline takes as its {@code fences} parameter. */
public final class FenceFile {
  private FenceFile() {}

  public static void writeFences(List<Fence> fences, Path file) throws IOException {
    ObjectNode collection = JsonMapper.shared().createObjectNode().put("type", "FeatureCollection");
    ArrayNode features = collection.putArray("features");
    for (Fence fence : fences) {
      ObjectNode feature = features.addObject().put("type", "Feature");
      feature.putObject("properties").put("id", fence.id()).put("limit", fence.limit());
      boolean isSingle = fence.polygons().size() == 1;
      ArrayNode coordinates =
          feature
              .putObject("geometry")
              .put("type", isSingle ? "Polygon" : "MultiPolygon")
              .putArray("coordinates");
      for (Fence.Polygon polygon : fence.polygons()) {
        ArrayNode rings = isSingle ? coordinates : coordinates.addArray();
        addRing(rings, polygon.shell());
        polygon.holes().forEach(hole -> addRing(rings, hole));
      }
    }
    Files.writeString(file, collection + "\n");
  }

  private static void addRing(ArrayNode rings, List<Point> points) {
    ArrayNode ring = rings.addArray();
    for (Point point : points) {
      ring.addArray().add(point.longitude() / 1e6).add(point.latitude() / 1e6);
    }
  }
}
