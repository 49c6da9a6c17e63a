package dev.ebb.examples.fleet.geo;

import dev.ebb.api.codec.Bytes;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Maps points to planar meters around an origin. The order of the floating-point operations is part
 * of the workload's specification.
 *
 * @param scale the cosine of the origin's latitude, computed once per position
 */
public record Projection(int originLat, int originLon, double scale) {
  /** The size of a point of a polyline: latitude, then longitude, as big-endian integers. */
  public static final int POINT_BYTES = 2 * Integer.BYTES;

  private static final double METERS_PER_MICRODEGREE = 0.111195;
  private static final long QUARTER_TURN = 90_000_000;
  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);

  public static Projection centerOn(int lat, int lon) {
    return new Projection(lat, lon, StrictMath.cos(Math.toRadians(lat / Microdegrees.PER_DEGREE)));
  }

  /** Returns the distance from the origin to a point, in whole meters. */
  public long measureDistance(int lat, int lon) {
    double x = projectLon(lat, lon);
    double y = projectLat(lat);
    return (long) Math.sqrt(x * x + y * y);
  }

  /** Returns the distance from the origin to a polyline of two or more points, in whole meters. */
  public long measureDistance(Bytes polyline) {
    byte[] points = polyline.array();
    int offset = polyline.offset();
    int end = offset + polyline.length();
    double startY = projectLat((int) INT.get(points, offset));
    double startX =
        projectLon((int) INT.get(points, offset), (int) INT.get(points, offset + Integer.BYTES));
    double leastSquare = Double.POSITIVE_INFINITY;
    for (offset += POINT_BYTES; offset < end; offset += POINT_BYTES) {
      double endY = projectLat((int) INT.get(points, offset));
      double endX =
          projectLon((int) INT.get(points, offset), (int) INT.get(points, offset + Integer.BYTES));
      double square = measureSquareToSegment(startX, startY, endX - startX, endY - startY);
      leastSquare = square < leastSquare ? square : leastSquare;
      startX = endX;
      startY = endY;
    }
    return (long) Math.sqrt(leastSquare);
  }

  /** Returns the squared distance to the segment from (x, y) to (x + dx, y + dy). */
  private static double measureSquareToSegment(double x, double y, double dx, double dy) {
    double squaredLength = dx * dx + dy * dy;
    double dotProduct = -(x * dx + y * dy);
    // Equal to clamping the quotient, and most segments need no division.
    double fraction =
        dotProduct <= 0 ? 0 : dotProduct >= squaredLength ? 1 : dotProduct / squaredLength;
    double nearestX = x + fraction * dx;
    double nearestY = y + fraction * dy;
    return nearestX * nearestX + nearestY * nearestY;
  }

  /** Measures across the antimeridian if that is shorter. A pole is on neither side of it. */
  private double projectLon(int lat, int lon) {
    long difference = (long) lon - originLon;
    if (Math.abs(difference) > 2 * QUARTER_TURN && Math.abs(lat) != QUARTER_TURN) {
      difference -= Long.signum(difference) * (4 * QUARTER_TURN);
    }
    return (double) difference * METERS_PER_MICRODEGREE * scale;
  }

  private double projectLat(int lat) {
    return (double) ((long) lat - originLat) * METERS_PER_MICRODEGREE;
  }
}
