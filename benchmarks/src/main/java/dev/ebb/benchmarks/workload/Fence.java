package dev.ebb.benchmarks.workload;

import java.util.List;

/** A geofence with a speed limit in km/h, which covers the union of its polygons. */
public record Fence(int id, int limit, List<Polygon> polygons) {
  /** An outer ring and its holes. The last point of each ring equals its first. */
  public record Polygon(List<Point> shell, List<List<Point>> holes) {}
}
