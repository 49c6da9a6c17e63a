package dev.ebb.examples.fleet.geo;

import java.util.IntSummaryStatistics;

/**
 * A polygon with a speed limit, and its bounding box. The polygons of a MultiPolygon are separate
 * instances with one id, so that each has a tight box.
 *
 * @param ring the latitude and the longitude of each vertex; the last vertex connects to the first
 * @param holes rings whose interiors are outside the polygon
 */
public record Fence(
    int id,
    int limitKmh,
    int[] ring,
    int[][] holes,
    int minLat,
    int maxLat,
    int minLon,
    int maxLon) {
  /** Shared, so that a polygon without holes costs no further cache miss. */
  private static final int[][] NO_HOLES = {};

  private enum Location {
    INTERIOR,
    BOUNDARY,
    EXTERIOR
  }

  public static Fence create(int id, int limitKmh, int[] ring, int[]... holes) {
    var lats = new IntSummaryStatistics();
    var lons = new IntSummaryStatistics();
    for (int index = 0; index < ring.length; index += 2) {
      lats.accept(ring[index]);
      lons.accept(ring[index + 1]);
    }
    return new Fence(
        id,
        limitKmh,
        ring,
        holes.length == 0 ? NO_HOLES : holes,
        lats.getMin(),
        lats.getMax(),
        lons.getMin(),
        lons.getMax());
  }

  /** Returns whether the point is inside the polygon or on its boundary, in exact arithmetic. */
  public boolean contains(int lat, int lon) {
    if (lat < minLat
        || lat > maxLat
        || lon < minLon
        || lon > maxLon
        || locatePoint(ring, lat, lon) == Location.EXTERIOR) {
      return false;
    }
    for (int[] hole : holes) {
      if (locatePoint(hole, lat, lon) == Location.INTERIOR) {
        return false;
      }
    }
    return true;
  }

  private static Location locatePoint(int[] ring, int lat, int lon) {
    // With the point as the origin, count the edges that cross the positive x axis, modulo 2.
    long crossings = 0;
    long startY = (long) ring[ring.length - 2] - lat;
    long startX = (long) ring[ring.length - 1] - lon;
    for (int index = 0; index < ring.length; index += 2) {
      long endY = (long) ring[index] - lat;
      long endX = (long) ring[index + 1] - lon;
      long crossProduct = startX * endY - startY * endX;
      if (crossProduct == 0 && startX * endX + startY * endY <= 0) {
        return Location.BOUNDARY;
      }
      // Three sign bits: startY > 0, endY > 0 and crossProduct > 0. Branches would be mispredicted.
      crossings ^= (-startY ^ -endY) & ~(-crossProduct ^ -endY);
      startX = endX;
      startY = endY;
    }
    return crossings < 0 ? Location.INTERIOR : Location.EXTERIOR;
  }

  /** Returns the longer side of the bounding box. */
  int getExtent() {
    return Math.max(maxLat - minLat, maxLon - minLon);
  }
}
