package dev.ebb.benchmarks.reference;

import dev.ebb.benchmarks.workload.Point;

/** Planar meters around an origin. The order of the operations is part of the specification. */
final class Projection {
  private static final double METERS_PER_MICRODEGREE = 0.111195;

  private final Point origin;
  private final double scale;

  Projection(Point origin) {
    this.origin = origin;
    this.scale = StrictMath.cos(Math.toRadians(origin.latitude() / 1e6));
  }

  long getDistance(Point point) {
    return getLength(getX(point), getY(point));
  }

  long getSegmentDistance(Point start, Point end) {
    double x = getX(start);
    double y = getY(start);
    double dx = getX(end) - x;
    double dy = getY(end) - y;
    double squaredLength = dx * dx + dy * dy;
    double t = squaredLength == 0 ? 0 : Math.clamp(-(x * dx + y * dy) / squaredLength, 0.0, 1.0);
    return getLength(x + t * dx, y + t * dy);
  }

  private double getX(Point point) {
    long difference = (long) point.longitude() - origin.longitude();
    boolean isPole = Math.abs(point.latitude()) == 90_000_000;
    if (!isPole && Math.abs(difference) > 180_000_000) {
      difference += difference < 0 ? 360_000_000 : -360_000_000;
    }
    return difference * METERS_PER_MICRODEGREE * scale;
  }

  private double getY(Point point) {
    return (point.latitude() - origin.latitude()) * METERS_PER_MICRODEGREE;
  }

  private static long getLength(double x, double y) {
    return (long) Math.sqrt(x * x + y * y);
  }
}
