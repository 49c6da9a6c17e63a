package dev.ebb.benchmarks.workload;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Positions per second as a piecewise linear function of time. Before the first point and after the
 * last, the rate is constant.
 */
public final class RateProfile {
  /** The rate, in positions per second, at {@code seconds} from the start. */
  private record RatePoint(double seconds, double rate) {}

  /** The day of the specification, as hour:thousands of positions per second. */
  private static final RateProfile DAY =
      parse("0:150,4:150,5:400,6:1500,7:2000,9:2000,11:1100,16:1200,18:800,21:300,24:150");

  private static final double WARM_UP_INITIAL_FRACTION = 0.1;

  private final RatePoint[] points;

  /** The integral of the rate from time 0 to each point. */
  private final double[] counts;

  private RateProfile(List<RatePoint> pointList) {
    points = pointList.toArray(RatePoint[]::new);
    if (points.length < 2 || points[0].seconds() != 0) {
      throw new IllegalArgumentException(
          "a rate profile needs two or more points, the first at 0 seconds");
    }
    for (RatePoint point : points) {
      if (!(point.rate() > 0) || !Double.isFinite(point.rate())) {
        throw new IllegalArgumentException("a rate must be positive, but is " + point.rate());
      }
    }
    counts = new double[points.length];
    for (int i = 1; i < points.length; i++) {
      double seconds = points[i].seconds() - points[i - 1].seconds();
      if (!(seconds > 0) || !Double.isFinite(seconds)) {
        throw new IllegalArgumentException(
            "the times of a rate profile must increase, but %s follows %s"
                .formatted(points[i].seconds(), points[i - 1].seconds()));
      }
      counts[i] = counts[i - 1] + seconds * (points[i - 1].rate() + points[i].rate()) / 2;
    }
  }

  public static RateProfile ofConstant(double rate, Duration duration) {
    return new RateProfile(
        List.of(new RatePoint(0, rate), new RatePoint(duration.toMillis() / 1e3, rate)));
  }

  public static RateProfile ofDay(double peakRate, double secondsPerHour) {
    return DAY.scale(secondsPerHour, peakRate / DAY.getPeakRate());
  }

  /** Parses a comma-separated list of {@code seconds:rate} points. */
  public static RateProfile parse(String text) {
    var points = new ArrayList<RatePoint>();
    for (String point : text.split(",", -1)) {
      String[] fields = point.split(":", -1);
      if (fields.length != 2) {
        throw new IllegalArgumentException("expected seconds:rate, but got '" + point + "'");
      }
      points.add(new RatePoint(Double.parseDouble(fields[0]), Double.parseDouble(fields[1])));
    }
    return new RateProfile(points);
  }

  public RateProfile scale(double timeFactor, double rateFactor) {
    return new RateProfile(
        Arrays.stream(points)
            .map(point -> new RatePoint(point.seconds() * timeFactor, point.rate() * rateFactor))
            .toList());
  }

  /** Prepends a warm-up, which ramps up to the initial rate during its first half. */
  RateProfile prependWarmUp(Duration warmUp) {
    if (warmUp.isZero()) {
      return this;
    }
    double seconds = warmUp.toMillis() / 1e3;
    var shifted = new ArrayList<RatePoint>();
    shifted.add(new RatePoint(0, points[0].rate() * WARM_UP_INITIAL_FRACTION));
    shifted.add(new RatePoint(seconds / 2, points[0].rate()));
    for (RatePoint point : points) {
      shifted.add(new RatePoint(seconds + point.seconds(), point.rate()));
    }
    return new RateProfile(shifted);
  }

  public double getDurationSeconds() {
    return points[points.length - 1].seconds();
  }

  public double getPeakRate() {
    return Arrays.stream(points).mapToDouble(RatePoint::rate).max().orElseThrow();
  }

  public double getRateAt(double seconds) {
    int index = findPointIndex(seconds);
    return points[index].rate() + getSlope(index) * Math.max(0, seconds - points[index].seconds());
  }

  /** Returns the integral of the rate from time 0 to {@code seconds}, which may be negative. */
  double getCountAt(double seconds) {
    int index = findPointIndex(seconds);
    double meanRate = (points[index].rate() + getRateAt(seconds)) / 2;
    return counts[index] + meanRate * (seconds - points[index].seconds());
  }

  /** The inverse of {@link #getCountAt}. */
  double getSecondsAt(double count) {
    int index = 0;
    while (index + 1 < points.length && counts[index + 1] <= count) {
      index++;
    }
    double remainder = count - counts[index];
    double slope = remainder < 0 ? 0 : getSlope(index);
    double rate = points[index].rate();
    // This form of the quadratic formula also holds for a slope of 0.
    return points[index].seconds()
        + 2 * remainder / (rate + Math.sqrt(Math.max(0, rate * rate + 2 * slope * remainder)));
  }

  private int findPointIndex(double seconds) {
    int index = 0;
    while (index + 1 < points.length && points[index + 1].seconds() <= seconds) {
      index++;
    }
    return index;
  }

  private double getSlope(int index) {
    if (index + 1 == points.length) {
      return 0;
    }
    return (points[index + 1].rate() - points[index].rate())
        / (points[index + 1].seconds() - points[index].seconds());
  }
}
