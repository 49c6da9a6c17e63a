package dev.ebb.examples.fleet.geo;

/** Coordinates are integers in millionths of a degree, so that comparisons are exact. */
public final class Microdegrees {
  public static final double PER_DEGREE = 1e6;
  public static final int MAX_LATITUDE_DEGREES = 90;
  public static final int MAX_LONGITUDE_DEGREES = 180;

  private Microdegrees() {}

  public static int fromDegrees(double degrees) {
    return (int) Math.round(degrees * PER_DEGREE);
  }
}
