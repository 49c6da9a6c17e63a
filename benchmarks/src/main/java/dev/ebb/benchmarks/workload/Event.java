package dev.ebb.benchmarks.workload;

import java.util.function.IntFunction;

/** One record of the {@code telemetry} topic, in parsed form. */
public sealed interface Event {
  int truck();

  /** A position report. {@code speed} is in tenths of km/h. */
  record Position(
      int truck, long seq, long timestamp, Point point, int speed, int heading, int waypoint)
      implements Event {}

  /** A truck's driver, depot, region and speed limit in km/h. */
  record Assignment(int truck, int driver, int depot, int region, int limit) implements Event {}

  /**
   * A part of a route. Waypoints are a function of their index, so that nobody has to store them.
   */
  record Leg(int truck, int leg, IntFunction<Point> waypoints) implements Event {
    public static final int WAYPOINT_COUNT = 256;
  }

  /** A value that breaks an input rule. */
  record Invalid(int truck, String value) implements Event {}
}
