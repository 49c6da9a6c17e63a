package dev.ebb.benchmarks.workload;

/** A location in microdegrees. */
public record Point(int latitude, int longitude) {
  Point translate(int latitudeOffset, int longitudeOffset) {
    return new Point(latitude + latitudeOffset, longitude + longitudeOffset);
  }

  /**
   * Returns the point at {@code numerator / denominator} of the line from this point to {@code
   * end}.
   */
  Point interpolate(Point end, int numerator, int denominator) {
    return translate(
        (end.latitude - latitude) * numerator / denominator,
        (end.longitude - longitude) * numerator / denominator);
  }
}
