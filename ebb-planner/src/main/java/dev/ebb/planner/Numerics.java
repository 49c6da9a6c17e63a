package dev.ebb.planner;

import java.time.Duration;
import java.util.stream.DoubleStream;

/** Arithmetic on rates and exponentially weighted averages. */
public final class Numerics {
  public static final double NANOS_PER_SECOND = 1e9;

  private Numerics() {}

  public static double toSeconds(long nanos) {
    return nanos / NANOS_PER_SECOND;
  }

  public static double toSeconds(Duration duration) {
    return toSeconds(duration.toNanos());
  }

  /** Returns the ratio of two non-negative values, or 0 if {@code denominator} is negligible. */
  public static double divideOrZero(double numerator, double denominator) {
    return denominator > 1e-9 ? numerator / denominator : 0;
  }

  /** Returns {@code start} for a {@code fraction} of 0, and {@code end} for 1. */
  public static double interpolate(double start, double end, double fraction) {
    return start + fraction * (end - start);
  }

  /** Returns the upper median of {@code values}, or 0 if there are none. */
  public static double computeMedian(DoubleStream values) {
    double[] sorted = values.sorted().toArray();
    return sorted.length == 0 ? 0 : sorted[sorted.length / 2];
  }

  /** Returns the weight that a sample retains after {@code elapsedSeconds}. */
  public static double computeDecay(double elapsedSeconds, double halfLifeSeconds) {
    return StrictMath.pow(0.5, elapsedSeconds / halfLifeSeconds);
  }
}
